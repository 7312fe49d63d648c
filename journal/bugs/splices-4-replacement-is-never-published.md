# splices-4: a replacement is reported and never published

**Found by** the model that tested splices.

**How it showed.** A block took the first transaction while the member signed its replacement. After a reorg of that block the settlement showed the new rate, and the chain server never saw it.

**Cause.** `release` recorded the transaction as the newest, but kept it from the wallet if an earlier one was in a block.

**Fix.** The wallet always gets it. It already holds back a transaction whose coin a block has spent, and sends it after a reorg.

**Test.** `TestAReplacementThatABlockOvertookGoesOutAfterAReorg`. **Cost.** None.
