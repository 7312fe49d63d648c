# feints-2: a phone that starts with no network cannot export

Rank 4. **Found by** the model that tested the new fixes of exposure. The fix of [census-4](census-4-a-close-is-called-a-deposit.md) caused it, and no release has it.

**Cause.** That fix compared the wallet's height with each shard's. But a group stores its place only every 16 blocks, unless a block changes it. After a start they resume apart, and stay so until a server answers.

**Fix** (`books/export.go`). A shard is waited for only if a block that it has not read pays one of its closes. The wallet is waited for only while it has a chain server. Without one, a close that is ahead of the wallet has no row yet, as before.

**What remains.** That row then comes late, dated before such an export. It takes a node that is killed while its groups are 3 blocks apart, and an export of a finished period before it has any chain server again. `TestOpenBugAPeriodThatIsExportedWithNoChainServerGainsARow` shows it.

**Wrong guess.** I took a group's height for the last block that it had ever read.

**Test.** `TestAPhoneThatStartsWithNoChainServerCanExport`, for each of the two groups ahead. Both cases fail without the fix.
