# mempool-1: a full cluster stopped a settlement's automatic bump

**Found by** reading Bitcoin Core 31's rules. A cluster has at most 64 transactions. The payees of a settlement's splice-outs can fill it, even honestly, and the hub's CPFP child was then refused after every block.
The limit of 25 descendants did the same before 31, apart from the carve-out.

**Cause.** Automatic bumps only ever used CPFP.

**Fix.** When a child is refused for the size of its cluster, the hub replaces the settlement at that rate, within its budget (`settlement.replaceForChild`). It does not read the payees' fees, so a replacement can be refused too. The next block's higher rate then brings another.

**Cost.** Each such replacement pauses the members, uses up one of their candidates, and evicts the payees' transactions.

**Test.** `TestASettlementThatCanHaveNoChildIsReplaced`, which was the open bug's.
