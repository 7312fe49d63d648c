# spike-5: a peer invents the fee of a replacement that the node makes unasked

**Found by** the model that looked for theft. A failed splice-in with a limit of 2,000 sat cost the hub 111,047. It came with the fix of [splices-1](splices-1-vanished-peer-holds-our-coin.md), and was never released.

**Cause.** The replacement that ends a withdrawn splice must pay that one's whole fee. The peer had chosen the fee, with an invented coin, and that coin also set the default limit.

**Fix.** The candidate keeps its request's limit, and is replaced unasked only within it. Past it the alarm stays. The default limit of `BumpSplice` does not count coins that the chain has not shown.

**Test.** `TestAPeerCannotNameTheFeeOfEndingADeadSplice`. **Cost.** A dead splice whose honest peer had a dear part needs a bump by hand.
