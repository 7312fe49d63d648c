# money-4: a cheap splice on a large channel still lets a payer take its HTLC back

**Found by** the model that tried to break the fixes for theft.

**How it showed.** On 3,000,000 sat a splice that lacked 296,000 was within the limit, beside an HTLC of 280,000 that could not pay for it.

**Cause.** The limit was 15% of the capacity, which the peer chooses.

**Fix.** Over 100,000 sat may be in flight only while a splice can lack at most 50,000.

**Tests.** `TestALargeChannelLetsACheapSpliceHoldUpNoMore`.

**Cost.** Large payments are `busy` sooner beside a splice that the market has left behind.

**A market that rises after both were taken.** The channel closes once the splice lacks 50,000 sat, if over 100,000 sat of settled payments have stayed unsigned for 6 blocks.
`TestAChannelIsClosedBeforeARisingMarketLeavesItsSpliceTooFarBehind`. The 100,000 sat that may rest on any splice are the stated bound: with none, no payment could pass while one is open.

## Given up

A jump between two blocks that lasts until the expiry. Both signatures were given while the splice paid the market, and paying for it afterwards costs more than the payment. Only refusing large payments during every splice would stop it,
and keeping them going is what the product is for. `TestOpenBugAJumpInFeesPricesOutACloseOnASplice`.

A second model tried to refute this, by reading: replace the splice with our commitment on the old funding and its child, as a package, which costs the splice's old fee and not what it lacks.
A mempool replaces only a family of two that way, so the payer defeats it with two small descendants of its own change. btcd takes no packages at all.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
