# known-5: a phone with no coin loses payments in flight if the market more than doubles, or its peer is older

**Known** from the manual. The model that tested closes took the market from 5 to 20 sat/vB with the hub silent, and the commitment was unmined 6 blocks after the expiry.

## Given up

Until the commitment is mined, the phone can add a fee only from an input that it controls, and it has one: its anchor, of 330 sat. Its balance and every HTLC output have a relative lock, so they cannot pay
for their own parent. A commitment at another rate needs the signature of the peer, which is silent by assumption. So with the signatures that it holds, no transaction of the phone's pays more.

**What was weighed.**

| Idea | Verdict |
| --- | --- |
| The peer signs commitments at several rates | A new protocol that multiplies the signatures of each payment. The dearest rate is still a bound, and a revoked one could burn that much of the hub's money |
| A higher margin than two | The same, paid for by every close |
| Close as soon as the market passes the commitment's rate | More blocks for a dip, but every short outage of the hub in a spike would close channels |

**Narrowed** by others' fixes and [closes-8](closes-8-past-1020-signatures.md): the rate follows the market while a channel is closing or its opener is drained, and prepaid claims go out even when the market is past them, so that a dip takes them while the phone is off.
A coin deposited in the last 18 blocks still saves the payment, and the alarm asks for one.

**A second reading,** by a model that had not written this, tried to refute it. It holds for the commitments that exist, and not for every design:

| Idea | Verdict |
| --- | --- |
| Spend both anchors | The peer's is anybody's only 16 blocks after the commitment is mined |
| Publish the peer's commitment, or a cooperative close | The phone has no signature of the peer's for either |
| Borrow from another channel | That takes a close of its own and its delay, or a splice with the silent hub |
| Size the phone's anchor by its HTLCs, from its own balance | **It would work:** the anchor is then a coin. But it is a new form of commitment that both ends must agree on. A cheat keeps that output of a revoked commitment, anybody takes it after 16 blocks if the phone is off, and a first payment has no balance to draw on. Not built |

**A third reading** agrees. A larger anchor would not end the bug either: it is one more bound, chosen before the market is known, and neither an older peer nor a channel that is open today has it.
Nothing on the phone's disk enters into it, so a copy and an overwrite make no difference.

**A market that climbs is now outrun** (`channel/slipping.go`). The third idea of the first table was weighed wrongly: it need not touch an outage, only a peer that has left over 100,000 sat of settled payments unsigned for 6 blocks.
The phone then closes when the market is within a quarter of its commitment's rate, while that can still be mined. Once the market is past, it waits, since only the peer can then help.
`TestAPhoneWithNoCoinClosesBeforeARisingMarketPassesItsCommitment` fails without that. `TestAPhoneWithNoCoinDoesNotCloseEarlyOnceTheMarketHasPassedIt` has the other side.

It costs a channel whose honest hub is away for an hour of rising fees just after such a payment. At first a small channel closed with no rise at all ([feints-3](feints-3-a-steady-market-closes-a-phone.md)). And a snapshot from just that moment may publish sooner than in [known-4](known-4-an-old-disk-publishes.md).
A phone that has restarted still waits for its last call, unless the claims are an eighth of its balance or it has run in two spells with no answer.

**The larger anchor was then tried,** in a copy of the tree: anchors of 20,000 sat, and a child with no coin. A payment taken at 5 sat/vB was enforced at 20, 40 and 50 sat/vB, and lost at 60 and 100. So 1% of the channel buys one more bound.
With both ends off for 16 blocks after a close, a stranger took each anchor whole, and a hub can close whenever its phone is off. That is a loss in plain use, to narrow one that needs a cheat and a jump.
An anchor with another script, on the phone's own commitment only, would avoid it.

**That script was tried too,** in a copy of the tree: anchors of 20,000 sat with no clause for strangers, and a child with no coin. The payment was again enforced at 20, 40 and 50 sat/vB, and lost at 60 and 100.
A phone with it could not open a channel with a hub of 5e3de31: `the commitment signature ... is invalid`. The anchor is in the transaction that the peer signs, so no change of the phone's alone can do it, and no commitment that is signed today can gain it.
It would take a negotiated type of channel, which is a feature, and a bond, since no penalty reaches an output that needs no delay. It would still be a bound, and would help no channel that is open and no older peer. It was undone.

**A held payment is no longer settled** once the market has passed the commitment ([relics-2](relics-2-a-phone-with-no-coin-holds-through-a-rise.md)). What is left is a rise after the invoice was paid.

So it stays open for a jump. `TestOpenBugAPhoneWithNoCoinLosesAPaymentWhenTheMarketQuadruples` shows it, and takes the place of a script.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.

**A cap on plain HTLCs was tried,** in a copy of the tree. A phone with no coin took at most 100,000 sat of them at a time, which does bound the loss. It then refused an honest payment of 150,000 sat from a hub of 0.3.0 at every try, in a steady market.
One that had a coin refused the first try. Parts do not help, since one preimage settles them all. So every such wallet would lose all its larger payments, to spare it a theft that needs a dishonest hub and a lasting jump. It was not kept.
