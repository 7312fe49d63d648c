# miller-8: a cheap child strands the hub's change

**Found by** the model that tested settlements. A settlement was mined without its child of 1 sat/vB. 23,246,777 sat were still pending after 310 blocks, and nothing could bump them.

**Cause.** The child was needless: the hub compared the wanted rate with the one that was ordered, and not with what the parent paid. And a child had nobody to bump it once its settlement had ended. That held for the child of a cooperative close too.

**Fix** (`settlement/cpfp.go`, `wallet/publish.go`). No child is made for a parent that pays enough. The wallet takes over any child whose parent is final, also one that 0.4.0 has left.

**Tests.** `TestAReplacementThatPaysEnoughGetsNoChild`, `TestAChildWhoseParentWasMinedAloneIsBumped`.

**Cost.** Such a bump can cost a hundredth of the change, as for any transaction of the wallet.
