# known-7: a claim with no deadline pays any market rate, up to half of its amount

**Known** from the journal. The model that tested closes had a sweep of 500,000 sat pay 221,500 in a spike of one block.

**Cause.** Every claim had the same limit.

**Fix.** `wallet.PatientFee`: 10 sat/vB always, and up to 50 within a twentieth of the amount. It doubles for each day that the node has seen the market over it, also before the output matures. The sweep goes out at that limit, so that it is mined
even if the phone is off when the market falls. The child of a commitment with no HTLC at stake has the same limit, and takes no coin until that reaches the market.

**Test.** `TestASweepWaitsOutASpike`.

**Cost.** In a market that has just gone to 100 sat/vB a balance comes a day later, and at 400 three days. After a short spike the sweep has paid up to 50 sat/vB.

**Tried.** A share of the amount alone lets a large balance pay any spike. Counting the wait from maturity repeats [closes-2](closes-2-balance-given-up-in-a-spike.md).
