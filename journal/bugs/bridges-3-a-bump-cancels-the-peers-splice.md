# bridges-3: a bump of Core Lightning's splice cancels it, at the hub's cost

**Found** by the model that tested clients and connectors, with Core Lightning itself. Rank 3.

**How it showed.** `splice bump` exited 0. The hub paid 4,500 sat for a replacement with nothing in it, and the peer's splice-in or payout never happened.

**Cause.** Core Lightning answers every `tx_init_rbf` with a contribution of zero, as BOLT 2 allows. The hub went on whatever the answer was.

**Fix** (`checkKept` in `channel/bump.go`). The bump is aborted and `rejected`, with the reason, if the splice is the peer's alone, is signed and can be mined.
An empty replacement stays possible where it is the way out: for a candidate that is dead, disowned or withdrawn, and for a channel that is closing.
A bump with a request of ours in it also goes on, since nothing else would get that mined.

**Test.** `TestABumpDoesNotCancelThePeersSplice`. **Cost.** Such a splice can be hurried only from the peer's end.
