# million-2: a settlement's bumps ratchet over the market

**Found in** a run of `million.toml`. With the market at 25 sat/vB, settlements were replaced at 45 and then at 85, while the lab's miners held them back.

**Cause.** From half way to its deadline, every block that lacked a settlement raised its CPFP child by half, up to four times the estimate. From 25 that gives 38, 56 and 84 by the fifth block. A replacement must then outbid the child.
No run of the benchmark was traced, but that schedule alone reaches those rates.

**A real delay can do it.** Nothing in that needs the lab: any five blocks in a row from miners who have not seen the settlement, or who leave it out, have the same effect.
In a test with full blocks that paid 1.25 times the estimate, the settlement went to 4 times the estimate. The budget bounded the cost, as it should.

**Fix** (`settlement.chase`). The node already worked out the mean feerate of each full block from its coinbase, to guess the market. A full block whose mean is below the settlement's rate must hold cheaper transactions, so a higher fee
is not what it lacked. After such a block the hub only follows the estimate. In the same test the settlement now stops at 1.5 times the estimate, and rises again after a block that does outbid it.
A miner can inflate its block's mean by paying itself, which brings back the old schedule and no more.

**Blocks with room (roll-23).** Such a block proves nearly the same, but a miner can have a floor of its own, and a settlement with too low an estimate would wait there for good.
So those raise the fee only to twice the estimate, and to four times once four deadlines have passed.

**Tests.** `TestASettlementIsNotBumpedFarAboveTheBlocksThatLeaveItOut` and `TestBlocksWithRoomRaiseASettlementOnlyToTwiceTheEstimate`.
