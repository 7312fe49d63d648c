# sentry-1: a guarded phone loses a payment by closing the channel for it

Found by the model that tested the tower, on the real programs. The phone published its own commitment for a payment of 300,000 sat, ended its run as `guarded`, and was off for a day. The hub took the payment back.

**Cause.** On the phone's own commitment the tower had only the prepaid second stage, which a spike had left behind, and nothing at all for a phone with an anchor reserve. `guardStatus` said `guarded` unless a listed fault said no.

**Fix.** The status now needs evidence of each thing that is owed ([guarded-by-evidence.md](../guarded-by-evidence.md)). A claim on our published commitment that is missing, or pays under the highest estimate, ends it and raises the alarm at once.

That alone would only have been a warning. So the phone also signs its batch of second stages when it publishes, and leaves it with the tower (`onchain/towerclaims.go`). It cannot know whether its CPFP child will be mined,
so it signs once with its coins and once with the child's change. The tower keeps the batches for earlier children too. In all three of the finder's scenes the tower now claims in the block after the close.

**Tests.** `TestATowerClaimsOnThePhonesOwnCommitmentWithItsCoin`, and `TestAPhoneThatStopsForGoodWheneverItIsGuardedLosesNothing` in the lives with a close.

**Cost.** A channel reads `awaits_tower` from a settled payment until the tower has answered for it. The batch pays twice the estimate, and can replace a running phone's cheaper one.
The child's change goes to the address that the tower knows, since only the wallet knows the key of any other.

**What is left.** The batch has one fee. No input but the coin could carry a timelock, and a coin's age is not the close's, so a tower could begin with the dearest of several.
With over 20 such payments, or two open fundings, there is no batch, and the channel says that it is not guarded.
