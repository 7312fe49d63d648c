# cluster-1: after a rise in fees, a phone refuses payments until it reconnects

**Found by** the model that fixed field-5, whose control failed in about one run of six.

**How it showed.** The market went from 5 to 120 sat/vB. Ten of ten payments of 200,000 sat to a phone were `busy`, over ten blocks.

**Cause.** A phone tells its estimate when the market passes the commitment's rate. If the hub saw the rise first, the commitment was already ahead, and the phone said nothing. The hub prepaid at most five times
the estimate that it had been told, or a tenth of the payment. That was under the market, so the phone counted the payment as small, and over the limit.

**Fix** (`claimFees` in `channel/prepaid.go`). The hub may always prepay at the commitment's rate, which the phone has accepted already. Older phones gain too.

**Test.** `TestAHubThatSeesARiseBeforeItsPhonePaysIt`, which fails without it.

**Cost.** None beyond the prepaid fee that the manual states.

**Wrong guess.** That the hub refused, at its limit on fees.
