# auction-1: with one server off, a light phone bid under the market

This also covers auction-2. The model that tested the fixes of [beacon-1](beacon-1-a-liar-that-speaks-first.md) found both regressions. A claim was lost at 70 sat/vB, and a force-close stayed unmined at 60.

**Cause.** An estimate that no server seconded was cut to 50 sat/vB, whatever was due. So was one that two servers agreed on, while a third was awaited.

**Open.** A fix was written, but the simulator did not finish on it in time. `TestOpenBugOneEarlyRunOnALoneEstimateBidsUnderTheMarket` and `TestOpenBugAForceCloseStaysUnminedOnALoneEstimate` are expected to fail.

**What was tried.** That fix did not cap an estimate which two servers give. Once no other estimate was coming, it let a bid follow the only one up to what is due. The tester's scripts then passed,
except for a single run with 45 blocks left, and the test of the force-close still failed. It would let a liar burn up to half of the amount while the honest server is off.
