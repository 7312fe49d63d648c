# lantern-2, lantern-3: one claim collects from two payers, or books two losses

**Found** by the model that tested the fix of [wakes-1](wakes-1-a-restored-hub-pays-for-forwards-in-flight.md), which had caused both. Two phones were paying one invoice when the hub lost its disk. The payee claimed once, and the hub collected from both.
Restored after their timeouts, it booked two losses.

**Cause.** Each Closer counted for itself the claims that blocks had shown, the hub's own on the other payer's commitment included. The fixer had seen the case, and wrongly judged it too rare for letters between shards.

**Fix** (`htlcswitch/lostforwards.go`). The payee's Closer reports each claim of an HTLC that its snapshot lacks. The shard of the hash stores it and tells the others. A Closer that finds an output with that hash asks that shard, which gives each claim to one output for good.
An output that its payer has taken back keeps its hash, so the order in which shards read the blocks does not matter.

**Test.** `TestOneClaimByAPayeeCollectsFromOneOfSeveralPayers`, both of whose cases fail without it. The finder's script passes, also with `late`.

**Cost.** Two kinds of letter, and about 60 bytes in each shard for each such claim. The hub claims one block later.

**Left.** The hub cannot know which of the payers it had forwarded, nor whether the lost state had collected that one already. So the one that pays may be another than the one that the payee took.
