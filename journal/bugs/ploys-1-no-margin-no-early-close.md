# ploys-1: an opener that pays just the market switches off a phone's early close

**Found by** the model that tried to break the fixes of feints. A peer opened at the market's 30 sat/vB, and left 800,000 sat unsigned. The market crept to 40, and it took the payment back from a phone with no coin.

**Cause.** My fix of [feints-3](feints-3-a-steady-market-closes-a-phone.md) waited for a rise of a sixteenth, which is past a commitment that has less margin. The peer chooses that.

**Fix** (`channel/slipping.go`). Half of the margin that there is will do too, and so no rise at all where there is none.

**Test.** `TestAPhoneWithNoCoinClosesEarlyIfItsCommitmentHasNoMargin`.

**Cost.** An honest channel whose commitment pays exactly the market closes if over 100,000 sat stay unsigned for 6 blocks.
