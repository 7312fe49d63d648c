# relics-1: a commitment 1 sat/kw over the market switches off a phone's early close

**Found by** the model that tried to break the fix of [ploys-1](ploys-1-no-margin-no-early-close.md). A peer opened a hair over 30 sat/vB and left 800,000 sat unsigned. The market crept to 40, and it took the payment back.

**Cause.** The phone waited for the market to take half of the margin, but a market moves in steps, and the first took all of it. The peer could do the same with a commitment that it parks.

**Fix** (`channel/slipping.go`). No rise is needed if one step would pass either commitment: a sixteenth, or 1 sat/vB. That replaces the rule of half the margin.

**Test.** `TestAPhoneWithNoCoinClosesEarlyIfItsCommitmentHasNoMargin`, now with three small margins too.

**Cost.** An honest channel with so little margin closes if over 100,000 sat stay unsigned for 6 blocks. A larger step past a thin margin is still [known-5](known-5-no-coin-in-a-rising-market.md).
