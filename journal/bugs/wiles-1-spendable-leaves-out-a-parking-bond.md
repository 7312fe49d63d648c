# wiles-1: `spendable_msat` shows more than the peer will take, after a burst and a rise in fees

**Found by** the model that tested the fixes of exposure. A stranger sent a phone 140 payments that were cancelled, and the market went from 2 to 60 sat/vB. The idle channel showed 250,000 sat as spendable, and every try to pay 230,000 was `busy`.

**Cause.** The fix of [guile-2](guile-2-a-bloated-revoked-commitment.md) has a peer keep what its largest commitment could lack. Neither end's view knew of that rule.

**Fix** (`channel/balance.go`). Each end stores the peak of its own commitments too, and both fields allow for the rule.

**Test.** `TestWhatCanBeSentAllowsForACommitmentThatCouldBeParked`.

**Not taken.** Leaving out the outputs that the hub offered, as the bond does. The phone can park them all the same, and can have them offered by paying itself. No money is frozen: it can still go in payments of 200,000 sat.
