# feints-2: a phone that starts with no network cannot export

Rank 4. **Found by** the model that tested the new fixes of exposure. The fix of [census-4](census-4-a-close-is-called-a-deposit.md) caused it, and no release has it.

**Cause.** That fix compared the wallet's height with each shard's. But a group stores its place only every 16 blocks, unless a block changes it. After a start they resume apart, and stay so until a server answers.

**Fix** (`books/export.go`). A shard is waited for only if a block that it has not read pays one of its closes. The wallet is waited for only while it has a chain server.

**A second fix.** With no chain server, a close that was ahead of the wallet had no row, and got one later that was dated before such an export. It took a node that was killed while its groups were 3 blocks apart.
The export is now `unavailable` in just that case: a shard has ended a close 3 blocks past the wallet, or is so far ahead that it may have archived one. `TestNoPeriodIsExportedWithoutACloseThatTheWalletHasYetToRead` fails without it.

**Cost.** Such a node exports nothing until it has a chain server. See also [wicket-1](wicket-1-no-export-after-a-late-claim.md).

**Wrong guess.** I took a group's height for the last block that it had ever read.

**Test.** `TestAPhoneThatStartsWithNoChainServerCanExport`, for each of the two groups ahead. Both cases fail without the fix.
