# olddisk-1: a payment of about 580 sat stays pending for ever

**Found** by the simulator, at seed 910104, among the fresh seeds that were run for [wakes-1](wakes-1-a-restored-hub-pays-for-forwards-in-flight.md). It failed without that fix too. It was not tried on real processes.

**How it showed.** A phone came back 2,200 blocks after its peer had closed with a payment of 576 sat in flight. That payment was never answered, and its channel never ended.

**Cause.** Two rules disagreed. An output is given up 1,008 blocks after it can be claimed if half of it is under the dust limit. But its payment became `unknown` only if half of it would not pay for a claim.
In the cheapest market an amount can lie between the two.

**Fix** (`onchain/outcome.go`). An overdue offer whose output has been given up has its outcome, as one that is too small to claim has.

**Test.** `TestAPaymentWhoseOutputIsGivenUpInACheapMarketIsUnknown`, which fails without the fix. The seed passes with it. **Cost.** None.
