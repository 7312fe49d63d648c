# ruses-3: a held forward outlasts a slow rise on a cheap splice

**Found by** the model that played a dishonest peer against the fixes of exposure. A payer spliced 7.6 kvB at 1 sat/vB, and paid a hold invoice of its own other wallet. It settled once the market was at 130, and took back 800,000 sat.

**Cause.** What a splice lacks closed a channel only for payments whose preimages we had. [guile-7](guile-7-an-unanswered-cut.md) had mended that for outputs alone.

**Fix** (`channel/rise.go`). One test now covers both, for payments that are settled or not. It counts only the HTLCs that we have let in, so a busy peer's refused ones close nothing.

Two of the finder's leads were of the same kind, and both showed in the rig. The test went by the splice's honest weight, though a peer with a script among its coins can pad it after the rise. And it counted our offers
that their payee had claimed, so it closed on a sleeping phone for nothing.

**Tests.** `TestAHeldPaymentDoesNotOutlastASlowRiseOnACheapSplice`, which also needs [ruses-6](ruses-6-an-early-close-is-not-paid-for.md), `TestARiseClosesAChannelWhoseSpliceThePeerCouldPad` and `TestARiseClosesNoChannelForAPaymentThatItsPayeeHasClaimed`.
The finder's script passes.

**Cost.** An honest peer is closed on if over 100,000 sat stays in flight for 6 blocks in which its standard splice could lack over 50,000. The channel has an alarm meanwhile.
