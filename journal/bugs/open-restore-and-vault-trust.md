# open-restore and vault-trust: what a vault leaves

Both are limits of [the design](../vault.md), and were known before it was built.

**open-restore.** A phone that is lost while a payment is ahead of its vault leaves a state that the hub can prove stale, which costs a force-close. Ending that takes a wait at every step of a payment, which doubled the median.
A dishonest hub can agree with the state instead. The count of 8 revocations keeps the phone from publishing a revoked commitment, but it cannot punish a commitment that only the lost device had signed.

**Its second half, after 0.6.0.** The manual told the app to offer a splice, since the hub could publish a lost commitment and take back whatever it had paid since. The suggested fix was an empty splice, and a limit on receipts until that locked.
But a revocation is of a number, whatever was signed under it, and the hub's balance is found from the number alone. So the phone now signs empty commitments until the hub has revoked all that the lost phone can have signed, and refuses incoming payments until then (`channel/resumed.go`).
That takes nine round trips and no fee, where a splice takes three blocks and a hub that agrees to it. A hub of 0.6.0 takes empty commitments, which the move to a tower's keys already uses.

In `TestAResumedPhonePunishesACommitmentThatOnlyTheLostOneSigned` the hub pays 200,000 sat and then publishes a lost commitment. Without the fix it took that payment back, and with it it forfeits its 1,000,000 sat.
See also `TestAResumedPhoneTakesNoPaymentUntilItsHubHasRevokedWhatItMayHaveLost`.

It costs a retry to a payment that comes in those round trips, and needs format 10. A wallet that 0.6.0 has resumed does the same at its next start, unless it has revoked 8 commitments since, and then its hub has as a rule revoked as many.
The HTLCs of a lost commitment are still not punished, since only the lost phone had their hashes. Only a splice ends that, and it cannot be made without the hub.
So the one party that could use those commitments can also refuse the cure, and an honest hub needs none. The phone could answer a refusal only by a close, which the hub would get ahead of.

**vault-trust.** A phone that went on without its vault would make the seal false, so it stops paying. And no client can tell a store that has gone back from one that has not, unless the client remembers, which a new device does not.

Tests: `TestAnOpenWalletResumesOnlyWithConsentAndWithholdsItsCommitment` and `TestAWalletStopsPayingWithoutItsVaultAndRefillsOneThatHasLostIt` show the behaviour that is intended. `TestOpenBugAPhoneThatIsLostAheadOfItsVaultCostsAClose` is expected to fail.
So are `TestOpenBugAWalletHasNoPeersWhileItsVaultIsSilent` and `TestOpenBugAnOldStatePassesForSealedIfItsVaultHidesTheRollback`, for vault-trust.
