# stale-5: one simulated claim paid too much

**Found by** the model that fixed restores, on fresh seeds of the simulator.

**How it showed.** `splicelab sim --corner stale-deadlines --seed 5029` failed at 786628af. The hub paid 5,515 sat for a claim, where the dearest market asked 1,352. The check allows four times the market, and this is 4.08 times.

**Cause.** It is untraced. The first guess was a prepaid claim, as in [three other seeds](seeds-9100082-a-prepaid-claim-is-the-payers-price.md), but this one still fails with that check corrected.

**Test.** It has none, since a seed takes another course whenever the code changes.
