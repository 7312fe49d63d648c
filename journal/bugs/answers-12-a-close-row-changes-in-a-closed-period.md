# answers-12: a `close` row changes after its period is over

**Found by** the second model that read every method, by comparing each node's export with the one of the block before. Five tests changed a row with no reorg.

**How it showed.** A forward was settled after a penalty had closed its incoming channel, and the `close` row's amount fell by 200,021 sat. A timeout that won late turned a fee of 4,454 sat into an amount of 193,491, and then into another fee.

**Cause.** The row is whatever the channel has not brought to the wallet. That was worked out anew at each export, and always dated by the close.

**Fix** (`books/closes.go`). The channel stores how its books stood when it closed, and at each later change. A change, or a sweep that is mined later, is a further row with the difference. The sums by kind are as before.
A close also has no row while the wallet has yet to read its sweeps, where it briefly showed the whole balance as a fee; that has no test.

**Cost.** A close can have several rows, and a later one can have a negative fee. About 30 bytes for each closed channel. Those that an earlier release archived keep their one row.

**Tests.** `TestALatePreimageChangesNoRowOfAClosedPeriod`, `TestALateSweepChangesNoRowOfAClosedPeriod`. Both fail without it.
