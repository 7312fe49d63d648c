# suspects-15: a swap-in joined a channel that the hub was going to close

**Found by** the model that followed up the other testers' leads. A cancelled hold invoice left a large unpaid channel, and a deposit went into it.

**Cause.** The choice went by capacity alone.

**Fix.** It passes over a zero-conf channel for which the hub has sent no policy, which is how a wallet can tell an unpaid one.

**Test.** `TestASwapInPassesOverAChannelThatWasNeverPaidFor`.
