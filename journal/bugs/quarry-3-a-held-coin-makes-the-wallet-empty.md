# quarry-3: a hub stops forwarding for a block while a settlement holds its only coin

**Found by** the model that tested the core, at eb38bdd9.

**How it showed.** A new hub had one coin of 1 BTC. A block came while a settlement held that coin, and every forward was then `busy` until the next block. It was new with the refusal of forwards by an empty wallet.

**Cause.** The verdict counted no reserved coin, and was given only at a block.

**Fix.** A settlement's coins count, since they come back as change. While the verdict is that the wallet is empty, every Step of the control group asks again, which covers openings and splice-ins.

**Test.** `TestAHubForwardsWhileASettlementHoldsItsOnlyCoin` and `TestAHubForwardsAgainAsSoonAsItsOnlyCoinIsFree` failed without the fix. The tester's script holds, and so does its control.

**Cost.** An empty wallet lists its few coins at each Step. Forwards are still refused for the seconds in which an opening holds the only coin across a block.
