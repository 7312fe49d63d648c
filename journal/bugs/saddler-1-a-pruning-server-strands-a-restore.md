# saddler-1: a restore is stuck once its pruned server prunes further

**Found by** the model that attacked the fix of unlisted-22. A phone was restored with a right height, which its first start lowered to the oldest block that its server had.
It was stopped during its first reading, and the server pruned four more blocks. The phone was then blind for good, and showed none of its 300,000 sat.

**Cause.** The oldest block is the next to be pruned, and a cursor is never moved forward.

**Fix.** That part of unlisted-22's fix is undone, since it broke restores with a right height to help those with a wrong one. The node keeps the given height, and its warning names the oldest block.

**Not taken.** A margin above the oldest block only makes the same fault rarer. Skipping pruned blocks below the given height would cure both, but every group's cursor would have to learn it.

**Test.** The case `pruned` of `TestTheFirstStartChecksARestoreHeightThatNoServerCould` now gives a right height, and requires that it is kept. Before, it required the lowering.
