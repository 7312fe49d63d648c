# leads-9: `BumpSplice` says `peer_offline`, and `PayInvoice` says `busy`, after money has moved

**Found** by the model that tried other testers' leads.

**Cause.** A bump ended with its connection, though a candidate that we have signed for is resumed. A group's full queue refused a repeat as it did a new call.

**Fix.** A bump whose candidate is partly signed is `no_answer`, and so is its repeat. So is any keyed call that its group did not hear, since only the group knows what the key has done.

**Cost.** In overload a keyed call gets `no_answer` where it got `busy`.

**Tests.** `TestABumpThatIsCutShortDoesNotSayThatNothingMoved`, `TestAFullQueueIsNoRefusal`.
