# notary-4: one key named two swap-ins

**Found by** the model that checked clients' records. A swap-in's channel closed, and its deposit joined another under the same key, which so went from `failed` to `locked`. 0.4.0 has it too.

**Cause.** The tries were numbered within a channel. **Fix** (`splicing/swapin.go`). The key also names the channel.

**Test.** `TestASwapInThatMovesToAnotherChannelGetsAnotherKey`. **Cost.** A swap-in that failed in the day before the upgrade is tried again at once.
