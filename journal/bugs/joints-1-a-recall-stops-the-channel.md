# joints-1: a phone that signed first recalls its coin, and its channel then carries nothing

**Found by** the model that tested splices, closes and connectors together. The phone woke after 145 blocks, with the hub in reach and the splice waiting in the mempool. Every payment was refused until fees fell.

**Cause.** The recall went by height alone. It then ignored the peer's signatures, though ours had gone out long before, so each connection was one pause.

**Fix.** Signatures for a splice that we have signed are always taken. And a recall waits, as a withdrawal does, for a block that the node has seen found.

**Tests.** `TestARecallHoldsUpNoPaymentOnceThePeerSigns`, `TestAnEndThatWasAwayItselfTriesThePeerBeforeItRecalls`. **Cost.** None.
