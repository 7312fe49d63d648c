# feints-1: HTLCs that are never signed keep a cheap day's allowance through any rise

**Found by** the model that tried to break the fixes of ruses. A payer filled its allowance with 482 unsigned HTLCs while the market climbed. It then reconnected, which dropped them, added 480 for good, and took back 800,000 sat.

**Cause.** An allowance did not lapse while the peer's listed HTLCs filled it. That was meant to spare an honest peer that has to repeat them.

**Fix** (`channel/rise.go`). It lapses whatever fills it. Counting only signed outputs would have left the same trick with outputs whose removal the cheat signs late.

**Test.** `TestHTLCsThatAreNeverSignedKeepNoAllowanceFromLapsing`.

**Cost.** An honest peer whose large burst has been listed and unsigned for 2 blocks of a rise is refused when it repeats that, while over 200,000 sat is in flight. One that was disconnected for those blocks already was.
