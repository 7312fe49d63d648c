# watch-6: WaitUnneeded did not hear the hub of an opening or of a withheld force-close

Found by the model that attacked the fix of claims-5.

**How it showed.** An app that stopped as soon as the wait returned left a funded channel `opening`, or its force-close unpublished, through six runs.

**Cause.** The wait heard the hub only for a channel that was open or closing by agreement. After a start a commitment waits for the peer's word, and that was no duty.

**Fix.** The wait hears the hub of an opening too. A withheld commitment is a duty for the first 10 s of a run.

**A lead of the same model.** If the honest server could not list a channel's history, a liar that claimed to could end the wait. Such a gap is now a duty, so the app's wait fails and says why.

**Tests.** `TestAPhoneHearsTheHubOfAChannelThatIsOpening`, `TestAWithheldCommitmentIsADutyWhileThePeerMayStillAnswer` and `TestALiarDoesNotCoverUpTheHonestServersGap`.

**Cost.** Up to 10 s in each run while a force-close waits for an absent hub.
