# wakes-3: a nap before a payment keeps its unbacked invoice from being reversed

**Found** by the model that tested stops and restores. The fix of [keels-2](keels-2-honest-invoices-are-reversed.md) had caused it, and it was never released.

**How it showed.** A restored phone was frozen for 4 s, was then paid 400,000 sat, and a close that its peer had held back was mined. The invoice stayed `paid`, with no alarm and no `loss` row.

**Cause.** A channel noted a wake only at its next connection, or when it closed. A connection outlasts a short suspension, so the close took all that had come since for older than the wake.

**Fix** (`channel/update.go`). It also notes the wake before it takes each of the peer's offers.

**Test.** `TestWhatCameAfterANapOnTheSameConnectionIsReversed`, which fails without the fix. **Cost.** One comparison for each offer, and one write after a wake.
