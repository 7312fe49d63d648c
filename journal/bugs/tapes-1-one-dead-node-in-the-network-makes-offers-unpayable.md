# tapes-1: one dead node in the network made offers unpayable

Found by the model that tested the clients and recorded their calls.

**How it showed.** With one of two parallel nodes dead, an invoice was paid by the other, and the same wallet's offer failed at every try.

**Cause.** The graph gave one route for each routing peer, always the same. A request went through that list by rank, though the list could change between its tries.

**Fix.** Each further route goes round the nodes of the earlier ones as far as it can, also behind one peer. A request takes a route that it has not tried, and later tries ask the hub again. A wallet's reply had the same fault, and cannot know that it was lost, so a copy goes by the second route.

**Test.** `TestARequestGoesRoundADeadNodeBehindTheOnlyRoutingPeer`, `TestAReplyGoesRoundADeadNode`, and the script `internal/lab/openbugs/scripts/testdata/tapes-1.py`.

**Cost.** A question takes up to five searches. Nothing is learned from silence, so each payment loses 10 s while the node is dead.
