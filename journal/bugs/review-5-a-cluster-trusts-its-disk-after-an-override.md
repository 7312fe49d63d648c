# review-5: after an override a cluster trusts its disk, and may publish revoked commitments

**Found** by the model that reviewed the roots, by reading. The test shows it: a forward that was paid long ago looks overdue, and the hub publishes a revoked commitment to a sleeping phone.

**Cause.** Only a node of one machine doubted its records.

**Fix.** Each channel stores the *epoch* in which it last revoked a commitment: the group's count of overrides, or on one machine the imprint of its files. One that is loaded with another epoch is unsure and
*restored*. That outlasts failovers, and costs no write until the channel is next used. It then behaves as on a phone with a copied disk, for unsigned offers and the mempool too.

**Test.** `TestAfterAnOverrideAHubDoubtsItsDisk`, and the override in `TestARestoredHubRefundsNoForwardThatItMayHaveSigned`.

**Cost.** After an override that lost nothing, a sleeper's claim is enforced with 10 blocks left and not 18, its expired forward is taken back with 18 left on the incoming side, and a force-close waits for the peer or for 144 blocks.
Until a channel is used, each new leader looks for it in the mempool.

## Wariness against enforcement

A node must not publish from an old disk, and must enforce its claims though it runs for seconds. When a claim is due and the peer is silent it cannot do both, since the two disks look the same.
Publishing wrongly loses the whole balance. Waiting wrongly loses the claim.

| What is known | What weighs more | Rule |
| --- | --- | --- |
| A plain restart | Phones restart daily, and are hardly ever rolled back without a trace | Enforce early, as review-2 does |
| The same, but the claims are under an eighth of the balance, and the node keeps running | It will still be there later | Wait for the last call |
| A copy or an override | The records may well be old | Wait for the last call, whatever the amount |
| The last call, with the peer still silent | Never enforcing would let a peer rob every node that was only moved, at will. The opposite needs a restore, a claim in the copy, and an outage within those blocks | Publish |

So evidence moves the moment, and never the decision.
