# glazier-2: a hub restored from its seed repeats a push that is in an unread block

**Found by** the model that attacked this release's last fixes. An opening was retried while the block with its lost funding was being fetched, and the peer got 600,000 sat twice.

**Cause.** Openings and withdrawals each had their own rule for when to wait for such a block, and that of openings left out a restore from the seed.
The fixes of [cashier-3](cashier-3-a-retry-during-a-block.md) and [tanner-3](tanner-3-holes-in-the-guard-against-repeats.md) had each mended only one of the two.

**Fix** (`wallet/lostoutputs.go`). Both go through one guard, `checkNotRepeated`, and say only which lost output would be theirs. The opening's own rule is deleted.

**Test.** `TestAHubFromItsSeedRepeatsNoPushOfABlockThatItHasNotRead`.

**Cost.** An opening with a push can need a retry when a block comes, on a node that is restored from its seed, and in the first run of one that started long after `init`.
