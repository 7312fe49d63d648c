# gauze-2: a channel that was opened to lnd in a spike keeps that rate, and carries one payment at a time

**Found** by the model that tested the fixes of bridges-2 and sieve-3, which caused it. Rank 3. It was in no release.

**Cause.** No cut went under four times the market. I had counted only the fee of a force-close as the cost, but the limit on a commitment's fee also leaves less room for payments at a dear rate.

**Fix** (`lowestCut` in `channel/fee.go`). lnd is known by its feature for leases, and gets any cut, as before. With others the margin is a quarter and 10 sat/vB, so a channel follows the market down.

**Tests.** `TestAChannelToLNDComesDownFromTheMarketsRateAtOnce` and `TestAChannelToCoreLightningOpensAtTheMarketsRate`. **Cost.** A narrower margin for bridges-2. With Core Lightning my one run of the script took two payments of three. The tester saw that before these fixes too, so the margin may not be the cause; it was not traced.
