# sentry-2: the tower gives half of a payment to the miners in a calm market

Found by the model that tested the tower, on the real programs. A tower that first got to a claim 115 blocks after the close paid 200,000 sat where 749 would do, and replaced a running phone's claim with that.

**Cause.** It sent the dearest version whose timelock had passed, and the timelocks counted from the close.

**Fix.** The tower begins with the cheapest version that pays its estimate, and climbs only when blocks pass that over (`tower/climb.go`). The steps share the blocks that are left of the window.
A phone that signs after the close counts the timelocks from then, so not even a tower of 0.6.0 can begin with the dearest. The climb is kept in memory, and begins again at the market after a restart.

**Tests.** Those of `climb_test.go`.

**Cost.** A late claim that miners ignore reaches its highest fee at 138 confirmations, and not at once.
