# miller-7: a splice-out counts as spendable while it is negotiated

**Found by** the model that checked a record of clients' requests, and traced by the one that tested settlements. A paused channel's `spendable_msat` included a splice-out that its `queued_sat` showed.

**Cause.** The money was kept back while the request was queued, planned in a settlement, or in a candidate. A standard splice is none of those between `splice_init` and its first signature.
No payment could take the money, since the channel is paused then.

**Fix** (`splicing/queue.go`). It is kept back in that time too. **Test.** `TestASpliceOutIsNotSpendableWhileItIsNegotiated`. **Cost.** None.
