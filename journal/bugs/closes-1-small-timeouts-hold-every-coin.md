# closes-1: small timeouts go out under the market, and hold every coin for 1,008 blocks

**Found** by the models that tested closes and the record. 32 payments of 2,200 sat to a dead phone held all 24 coins of a hub at a steady 5 sat/vB, and it
then lost a forward of 300,000 sat on another channel. The hub also force-closed for such a payment, and could not pay for the claim.

**Cause.** One claim had several weights. It was admitted at 660 wu and weighed 1,119 with its coin and change, so half of the amount bought less than the
market. A close gave its coins back all together or not at all, and the refund paid too little to replace the claim.

**Fix.**

- `onchain.WorthClaiming` prices the whole transaction, for closing, showing a preimage and giving up. A batch still admits an HTLC by what it adds, and is then priced whole.
- `turn.borrows` (`loan.go`) lets a transaction have a coin only while its limit pays the market. Each coin goes back by itself, at the third block that says otherwise.
- The letter names the claim that can still spend the coin. If the mempool refuses the refund and that claim is under the market, the refund outbids it, within its limit.
- A close's second coin leaves half of the reserve alone.
- Prepaid claims go out when no coin is asked for, and not only after a refusal.

A close that 5e3de31 left in this state gives its coins back at the first block after the upgrade.

**Tests.** `TestATimeoutThatCannotPayTheMarketTakesNoCoin`, `TestNoChannelClosesForAClaimWhoseCoinMakesItTooDear`,
`TestAClaimThatTheMarketLeavesBehindGivesItsCoinBackAlone`. The simulator's rule is in `loans.go`: with 5e3de31's nodes it fails 9 of 120 seeds of `small-claims`.

**Cost.** An HTLC under 560 times the rate in sat/vB closes no channel; the bound was 330. A bid a little under the estimate, which a real miner might take, is not made.

**Tried.** Giving up at 5,600 sat, where the one function would put it, in place of 10,000: a hub then waits out a spike for smaller forwards and risks the incoming
channel, so the threshold stayed. The plan was to keep a coin for 6 blocks. With the refund and its 3 confirmations that is 10 of an HTLC's 18, so it is 3.
A refund that always outbids would burn 400,000 sat to free one coin from a full batch.
