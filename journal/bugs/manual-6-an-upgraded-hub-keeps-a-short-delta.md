# manual-6: an upgraded hub keeps a CLTV delta of 80

**Found by** the model that read the manual against the code. The limits on theft assume 144 blocks, but a hub that began on 0.3.0 kept 80 until its operator edited the settings.

**Cause.** `init` writes each default into the file, so an old default looks like a choice.

**Fix.** The 80 counts as the default if it stands under the comment that 0.3.0 wrote. Hints that name it are honoured for the usual 7 days.

**Given up,** after [an attempt](unlisted-13-cures-that-were-worse.md). A hint from before the claim window lacks the window's 144 blocks, and a payer of 0.3.0 does not correct it. Honouring that hint would leave the hub no time to claim, so the payee must issue the invoice again.

**Cost.** An operator who wants 80 must remove the comment.

**Test.** `TestOnlyTheDeltaThatAnOldInitWroteFollowsTheDefault`, `TestTheDeltaOfAReleaseThatStoredNoPolicyIsHonouredForOneGrace`, and `TestOpenBugAHintFromBeforeTheClaimWindowFailsAPayerThatCorrectsNothing` for the rest.
