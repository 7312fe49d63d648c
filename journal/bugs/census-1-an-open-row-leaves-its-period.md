# census-1: an `open` row moves out of a finished period

Rank 3. **Found by** the model that tested the clients' record, twice in a random run and then with a script.

**How it showed.** The chain server of the control group's leader was one block behind for a few seconds. A period exported meanwhile had four `open` rows. Later it had none, and the next period had all four.

**Cause.** A shard and the wallet each read a block in their own time. The row took the shard's date until the wallet had the transaction, and then the wallet's. answers-12 had mended only a `close` row's amount.

**Fix** (`books/chain.go`). A channel that we opened has its row once the wallet has the funding, with the wallet's date. One that the peer opened goes by the shard alone.
Two more rows need both, and appeared in a period that was over: a `close`, and the deposit of a splice-out to an address of ours. Both take 3 blocks, so an export now waits while the wallet is that far behind, as in [census-4](census-4-a-close-is-called-a-deposit.md).

**What failed.** I first gave those two the later of the two dates. That missed a close whose last transaction is the peer's, of which the wallet has no date.

**Cost.** None to speak of. A row of an earlier release changes its date only if the peer's funding also paid our wallet.

**Wrong guess.** The rig's first lagging wallet held blocks back but knew the true tip, and so did not answer at all. A lagging server hides the tip too.

**Test.** `TestAPeriodThatEndsWhileTheWalletLagsDoesNotChange`. Its `open` cases, and all with 3 blocks or more, fail without the fix.
