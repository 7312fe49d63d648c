# sentry-4: a light phone ignores the close that its tower reports

Found by the model that tested the tower, on the real programs. Its server left the commitment out of the funding's history, and the phone settled 300,000 sat on the dead channel.

**Cause.** It asked for the proof of a reported spend only if the history had been refused.

**Fix.** It asks about every reported spend of a watched output, within the limit of 16 false ones. A server can refuse the proof too, so a report that is neither proved nor withdrawn ends `guarded`.
The report also has a MAC of the funding's witness script. A tower can know that only from the chain or the hub, so with it the phone fails new payments, and a tower alone still cannot stop a channel.

**Tests.** `TestASpendThatEveryServerLeavesOutOfItsHistoryIsFoundByARumour` and `TestAPhoneTakesNoPaymentWhileItsTowerShowsACloseThatItsServersDeny`.

**Cost.** A lying tower can have a phone ask each server for 16 useless proofs in a session. With the hub it can have the phone refuse payments, which the hub could do alone.
