# tally-3: after an override or a restore, a cluster never sweeps a channel that is younger than its records

**Found** by the model that checked a record against the promises. The hub had the phone close, and left its own 4,000,000 sat unswept with no word.

**Cause.** Only a node of one machine, or one restored from its seed, searched for commitments that it has no record of.

**Fix** (`shard/recover.go`). So does a shard whose group has begun a new era, from the block that its records had reached. That also lets a doubted first payment end as soon as its payee is back.

**Test.** `TestAHubFindsAChannelThatAnOverrideHasLost`, which fails without the fix.

**Cost.** From then on, and so after [the upgrade](tally-1-a-backup-from-before-the-upgrade.md), each shard keeps a record of every commitment that is not its own until its outputs are spent, as on one machine. The search has no end, since a phone may return at any time.
