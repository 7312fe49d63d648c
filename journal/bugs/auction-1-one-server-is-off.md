# auction-1: with one server off, a light phone bid under the market

This also covers auction-2. The model that tested the fixes of [beacon-1](beacon-1-a-liar-that-speaks-first.md) found both regressions. A claim was lost at 70 sat/vB, and a force-close stayed unmined at 60.

**Cause.** An estimate that no server seconded was cut to 50 sat/vB, whatever was due. So was one that two servers agreed on, while a third was awaited.

**Fix.** A bid follows the highest estimate as far as [a credit that only the height can lift](../bidding-on-credit.md). An estimate that two servers give is not capped.
A commitment's child that lacks only credit gets its coin again when its limit doubles. An earlier attempt missed that, and its force-close stayed unmined.

**Tests.** `TestOneEarlyRunOnALoneEstimatePaysTheMarket`, `TestAForceCloseIsMinedOnALoneEstimate` and the seeded `TestALightPhoneGetsItsMoneyAtABoundedFeeBesideAnyServer`.

**Cost.** With one server off, a claim pays up to a quarter over the estimate. A high liar can now make a sweep or a commitment pay its patient limit, which is 50 sat/vB at first.
