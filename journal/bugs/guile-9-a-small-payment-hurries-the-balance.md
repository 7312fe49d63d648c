# guile-9: a small payment has the hub spend half of its balance on a close

**Found by** the model that played dishonest peers. With 50,000 sat at stake and 480 outputs at 1 sat/vB, the hub's child paid 1,039,385 sat.

**Cause.** As soon as any HTLC was at stake, the child's limit rose by half of our balance, which has no deadline.

**Fix.** The balance adds only what it could pay by itself, with no deadline. The outputs are also bounded by [allowances](../../docs/internals/exposure.md#the-peers-outputs).

**Test.** `TestASmallPaymentPutsNoBalanceInAHurry`. The tester's script and its control pass.

**Cost.** Such a close waits, and its payments may be lost: at most the 200,000 sat that the manual states.
