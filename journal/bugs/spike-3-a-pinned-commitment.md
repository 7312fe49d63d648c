# spike-3: a payer pins its own commitment with 24 descendants, and takes back a forward

**Found by** the model that looked for theft. The hub lost 900,890 sat with no alarm, on the lab's chain.

**Cause.** That mempool takes 25 transactions of a family, and has no carve-out. The hub's child was the 26th.

## Given up

**No fix under those rules.** To get the commitment mined we must add to its family, which is full. To evict a descendant we must spend one of its inputs, which are all the peer's. To evict the commitment, ours must pay more than the whole
family, which the peer can make 100,000 sat at the least rate, and its fee was fixed when it was signed. Keeping every commitment at the market's rate does not help: the peer may park any revoked one, from a cheaper day.
Anchor channels rest on the carve-out for just this reason, and version 3 commitments are a new type of channel. With a carve-out the hub's child has the one ancestor that it allows.

**A second reading,** by a model that had not written this, found no way through:

| Idea | Verdict |
| --- | --- |
| Our commitment's fee is not all that we can bid: replace the family by a package with our child | `submitpackage` replaces only clusters of two. And the family can pay just under the market on 100 kvB, which is more than most HTLCs |
| Close before the peer pins | It moves first, at any time after the payment |
| Refuse payments beforehand, as for [spike-2](spike-2-parked-commitment-robs-a-phone.md) | Any commitment that ever paid under today's market will do, with any balance. That is every channel of a hub in a market over 10 sat/vB |
| The penalty as the child | It is the 26th as well |

**A third reading** tried to refute the claim about the carve-out, by giving a copy of the lab's mempool that rule: one more child, of up to 10 kvB, with one ancestor. The open test's channel then closed in time, with no change to the node.
It also looked for an output that we can spend, or an input that we can conflict with, in a family built on the peer's anchor and coins. There is none but our anchor.

**Narrowed.** The channel has an alarm when 4 blocks have passed over a close whose deadline is near, which leaves time to take the child to a miner.

**Tests.** `TestACloseThatIsHeldUpHasAnAlarm`, and `TestOpenBugAPinnedCommitmentOutlastsAPlainHTLC`.

**Later.** A hub [closes 72 blocks early](../covering-closes.md#closing-early) for large plain HTLCs. Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
