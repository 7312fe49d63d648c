# plumb-5: a push that the hub has repaid still reads as owed

**Found by** the model that tested the fix of [queue-1](queue-1-a-restored-hub-leaves-a-queued-push-unpaid.md), as a lead. That fix caused it, and no release has it.

**How it showed.** A restored hub listed a splice as `unknown`, with "the peer is owed" as its reason. The phone's note then proved the debt, and the hub paid it by a new channel, but the row stayed.
An operator who followed it and the manual would have paid again with `open --push`. The other order was safe, since the wallet withholds a repayment if it has pushed that much to the peer since.

**Cause.** The row was written when the channel closed, and nothing told it of the note.

**Fix** (`splicing.DecidePush`). The step that enters the debt also makes the row `failed`, with a reason that says who pays. An archived channel keeps its alias for that.

**Test.** `TestAPushThatItsNoteHasHadRepaidIsNoLongerListedAsOwed`, with a live and with an archived channel.

**Cost.** None. A second restore from the same backup brings the old row back with everything else.
