# ruses-6: the early close for a held forward is published, and never paid for

Rank 2. **Found by** the model that tested dishonest peers and moving fees. The payer, who also had the payee's end, settled once the close was too dear, and took 800,000 sat back.

**Cause.** guile-7's fix closes early for a held payment. But the closer counted an incoming HTLC as at stake only once it had the preimage, so that close got the fee of one with no deadline.
The two tests missed it: one held a payment that the hub *offers*, and the other settled as soon as the hub closed.

**Fix** (`onchain/smallhtlcs.go`). An incoming HTLC that the switch has not decided is at stake until it expires. It also counts toward a pile of small ones.

**Cost.** A close with a held or forwarded payment now pays the market's rate in a spike, within half of it, even if that payment later fails. A peer with both ends could already cause that fee, by settling.

**Wrong guess.** My first test raised the market by 7% before every block, and failed with the fix too: a child at the market's rate is then always one block behind, until its deadline is near.
I blamed the test. Then wiles-2's test, which has such a market, failed too: it had passed only because its first bid happened to follow a change of the rate.
So a dear close that a block has passed over now bids a quarter over the market. wiles-2's test holds it to that. In such a market a payment of 380,000 sat is still lost, since its close by then costs as much.

**Test.** `TestAnEarlyCloseIsPaidFor`, whose two held cases fail without it.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
