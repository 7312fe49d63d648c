# guile-8: a revoked commitment that is parked on a cheap splice takes back a forward

**Found by** the model that played dishonest peers. In a calm market a stranger took 800,000 sat from a hub that had coins. It came with the fix of [spike-2](spike-2-parked-commitment-robs-a-phone.md), and was never released.

**Cause.** The penalty became the child whenever it could pay for the commitment. Its price left out the splice under that, and no child was made from our anchor.

**Fix.** Its price counts what the splice lacks. That is an estimate, so after 4 blocks the anchor gets a child as well. A phone with no coin counts the splice too, when it judges what a revoked commitment can reach.

**Tests.** `TestAParkedRevokedCommitmentOnACheapSpliceIsPaidFor`, `TestAParkedCommitmentMustAlsoLiftItsSplice`. The tester's script and its controls pass.

**Wrong first.** The gap had been seen on reading, and passed over, since a penalty doubles toward its deadline. But it can never pay more than the cheat's balance.

**Cost.** Two children may both be mined, and pay twice.
