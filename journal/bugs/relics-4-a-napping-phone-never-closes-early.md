# relics-4: a phone that naps never makes the early close for a held payment

**Found by** the model that tried to break the fix of [ploys-2](ploys-2-a-phone-holds-through-a-rise.md). The phone was suspended for 4 s in every block, and stayed open past the height that its alarm named. The app settled, and lost 800,000 sat.

**Cause.** Each wake gave the peer another 60 s to speak. The rule for short spells counted only payments whose preimage we had.

**Fix** (`channel/spell.go`). It also counts a held one while the close is past its limits. A phone that has restarted does not risk its disk for that: it refuses to settle, as in ploys-2.

**Test.** `TestAPhoneThatNapsClosesEarlyForAPaymentThatItHolds`.

**Cost.** Such a phone closes when one that stays awake would.
