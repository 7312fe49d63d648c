# vault-2: a cluster that is restored from its directories as `init` made them has every phone close, and sweeps none

**Found** by the model that tested backups and restores. 4,000,000 sat lay unswept, and nothing said so.

**Cause.** A cluster searches for channels that it has no record of only in a new era ([tally-3](tally-3-a-cluster-never-finds-a-younger-channel.md)). Directories that have never run begin none.

**Fix** (`shard/recover.go`). A shard that begins on files which may be such a copy searches for good. The first version had a gap: [keels-1](keels-1-an-old-tip-ends-the-search.md).

**Test.** `TestAClusterFromBeforeItsFirstStartSweepsItsChannels`, which fails without the fix, and restarts the hub before the phone returns. The tester's script passes.

**Cost.** A new cluster cannot be told from such a copy if its files were copied or are over a minute old. Its shards then keep a record of each commitment that is not their own until its outputs are spent, as on one machine.
