# arrival-5: just after `Start`, everything was a tenth of the balance

Found by the model that tested a wallet's life.

**How it showed.** `SpliceOut` with `all` sent 46,741 sat of 444,000, and quotes were as wrong.

**Cause.** Only payments waited for the first contact, so the rest read the balance from before a splice had locked.

**Fix.** Splice-outs and quotes wait as [payments do](arrival-4-a-payment-just-after-the-start-fails-for-good.md). If the hub stays away, a request for everything is `unavailable`.

**Test.** `TestEverythingAfterAStartIncludesASpliceThatHasConfirmed`.

**Cost.** Such a call can wait 5 s, once after a start.
