# rates-1: a busy node refuses Core Lightning's closing offer after a reconnection

**Found by** `TestCLNClosingIsCut`, which failed once on a heavily loaded host, run by the model that fixed tolls-2.

**How it showed.** The hub warned "closing_signed before the channel is empty", and hung up. The close then waited for another connection.

**Cause.** Core Lightning remembers our `shutdown` from the last connection, and offers a fee without waiting for its repeat. We repeat it at the end of a Step.
If `channel_reestablish`, `shutdown` and `closing_signed` were read in one Step, the offer found ours unsent. That is inferred from the two logs; the test below gives the same refusal.

**Fix.** A close that is already sealed is advanced before such an offer is judged, under the usual guards.

**Test.** `TestAClosingOfferMayComeBeforeOurShutdownIsRepeated`.
