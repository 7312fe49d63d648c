# keels-2, keels-5: invoices that an honest peer has paid become `reversed`

**Found** by the model that tested the fix of [review-1](review-1-payments-over-a-signed-close.md), which had caused both. It was never released.

**How it showed.** An upgraded phone was paid 150,000 sat, spent just that, closed, and went back to a snapshot. And a frozen process was resumed after a copy of it had run, as from a snapshot with memory. Each reversed three invoices and booked a loss.

**Cause.** Two wrong guesses of mine: that a close which pays an earlier balance is from that day, and that a state can go back only at a start.

**Fix** (`channel/receipts.go`). That balance makes the invoices `unknown`, and no more. A suspension counts as a start.

**Tests.** `TestAnInvoiceWhoseMoneyALostStateHasSpentIsNotReversed` and `TestWhatCameBeforeASuspensionIsNotReversed` fail without the fix. The case of `TestACopyKnowsWhatAHeldBackCloseLacksAfterARestart` that asked for the first guess now asks for `unknown`.

**Cost.** A cheat that waits for a restart or a sleep leaves its victim's invoices `unknown` at best, with no alarm. A process that is resumed with no step in its clocks still takes its run for unbroken.
