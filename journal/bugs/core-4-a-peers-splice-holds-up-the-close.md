# core-4, the splice: a peer's large, cheap splice holds up our close, and it takes back an HTLC

**Found by** the model that tested the core. The commitment's half and the child's budget have files of their own.

**How it showed.** In a market of 40 sat/vB a payer spliced at 1 sat/vB with 240 outputs, and then paid 400,000 sat through the hub. Only a commitment on that splice could enter the mempool,
and the HTLC could not pay for both. The hub lost 599,869 sat.

**Cause.** Nothing related what a splice lacks of the market's rate to the HTLCs that depend on a close.

**Fix** (`channel/clog.go`). Outputs are only one way. A coin with a large unconfirmed parent does the same, and so does a P2WSH or Taproot coin: we usually sign first, and the peer may then
publish with padded witnesses, up to what the fee relays. So one of two sums stays within the limit on a close's fees: the most that the splice can lack, or the HTLCs.

- The peer's coins are looked up in the chain, once a block until they are there. Until then the splice may lack anything.
- While it may lack more than the limit, no HTLC is offered or taken that would bring their sum past it.
- With more than that in flight already, we sign no commitment for such a splice. Only then does the pause wait for the look-up. The request waits, at either end.

**Tried and dropped.** Refusing all but confirmed P2WPKH coins would refuse Core Lightning's change, and put a chain server's round trip in every pause. Holding back `tx_signatures`, and not
the commitment, would have left a peer that signs first unable to abort.

**Tests.** `TestAPeersUnconfirmedCoinBoundsThePaymentsInFlight`, `TestASpliceThatCouldHoldUpACloseWaitsForLargePayments`, `TestASpliceOverLargePaymentsWaitsOnlyForTheLookUp`.

**Cost.** With a peer's Taproot coin in a market over about 20 sat/vB, the channel carries only the limit until the splice is in a block.

**Left.** A rise of the market is [money-4](money-4-cheap-splice-on-a-large-channel.md). A node with no coin, and a hub's settlement, are [spike-6](spike-6-a-cheap-splice-robs-a-phone.md). Descendants that fill the mempool's limits are known-14.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
