# report-2: a slow clock dates the books

**Found by** the model that replayed other projects' bug reports.

**How it showed.** A machine with no battery clock started in 1970. Its receipts, payments and deposits entered a period that had closed a month before, and a pruning of old history deleted a payment of a minute ago.

**Cause.** Every row took the machine's clock. [suspects-28](suspects-28-a-slow-clock-has-a-record-pruned.md) had cured that for audit records alone.

**Fix** (`blockcursor/date.go`). Each group keeps a floor: the date of the newest block that it has heard of, less the two hours that Bitcoin lets a block be ahead. So the floor is never in the future. It runs on between blocks,
which keeps rows in order, and the block cursor stores its date for a start with no chain server. Payments, invoices, postings, events, hourly sums, the history of forwards, splices, settlements, closes, wallet transactions,
a channel's activity, tokens and their charges all take the later of the clock and the floor. A token's spending therefore no longer lapses when the clock is put right.

**Not taken.**

- A floor under the Step's own clock would have needed no change to any caller. But timers would jump with each block, and the node could no longer tell that its clock is slow.
- The date of the newest row needs no chain. But one start with a fast clock would then spoil every later date.
- Correcting rows as the feed files them would miss the copies that pruning reads, and a row's key holds its date.

**What remains.** A row can still be dated up to two hours before the last block that the node has heard of. A period that ended since then can gain it.

**Tests.** `TestAClockIn1970DatesNothingLongBeforeTheNewestBlock`, and the finder's script with and without `signet`.
