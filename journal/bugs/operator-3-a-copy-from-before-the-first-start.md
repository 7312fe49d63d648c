# operator-3: a copy from before the first `run` restores as an empty node, with no warning

**Found** by the model that tested the operator's tools: 1,200,000 sat showed as none.

**Cause.** A group with no cursor began at the tip. A first start cannot know that it is not the first.

**Fix.** `init` writes its time into `data/made.toml`. A first start finds the oldest block that is dated no earlier, and begins 12 before it, since dates may be two hours out. It begins at the tip if that is older than `init`, or if the files are no copy and under a minute old.
And `lost+found` no longer passes for records.

**Tests.** `TestACopyFromBeforeTheFirstStartFindsItsCoins`, `TestANewFileSystemIsNotTakenForANewNode`.

**Cost.** A first start reads the blocks since `init`, and makes up to 40 calls to find them.

**Tried first.** Going by the time alone. A test chain's dates run ahead of the clock, so every new node read old blocks, which `TestAFirstStartOnASlowNetworkBeginsAtTheTip` caught.

**A second fix.** A copy of an earlier release's need not have kept that date. With no `made.toml`, a first start reads the whole chain: `TestAnEarlierReleasesCopyFromBeforeTheFirstStartFindsItsCoins`.

**What an upgrade cannot mend.** A node that has already started from such a copy looks like any other, and needs `init --restore` (`TestOpenBugACopyThatAReleaseHasStartedEmptyStaysEmpty`). So does one on a test chain whose new blocks are dated before `init`.
