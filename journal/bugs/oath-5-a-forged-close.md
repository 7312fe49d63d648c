# oath-5: a forged close hides the theft of a first payment

**Found by** the model that played a dishonest peer, on the real programs.

**How it showed.** A hub named a coin of its own as a zero-conf channel's funding, and spent it. The wallet logged a mutual close, raised no alarm, and later called the invoice `final`, with 0 of its 300,000 sat.

**Cause.** Any spend of the named outpoint was taken for the channel's close.

**Fix.** No spend is a close until the funding has been seen. One without our key makes the channel void at once, as a funding with the wrong output now does too: it has an alarm and a `loss` row, and its invoices are `unknown`. See [What a funding proves](../what-a-funding-proves.md).
A wallet that 0.6.0 left with such a close takes it back, has the alarm of an unmined funding, and gives the channel up at 2,016 blocks. One that has already archived the channel has no record left of which invoices it paid.

**Tests.** `TestASpendOfAFalseFundingShowsTheTheftOfAFirstPayment` and `TestAForgedCloseThatTheLastReleaseBelievedIsTakenBack`.

**Cost.** One stored flag, in format 10.
