# scribe-1: a repeated splice is charged again

**Found by** the model that checked clients' records through an upgrade. A limited token repeated a `SpliceOut` after `cluster finalize`, or with its channel named the other way. It got the final `limit_exceeded`, and the payout was paid. No release had this.

**Cause.** The fix of paths-2 put the channel's text into the charge's id, and only from format 8 on.

**Fix.** The id is again that of 0.4.0. The charge waits for the channel's alias, and a call with its key on another channel is a `conflict`, so it cannot make the charge lapse.

**Cost.** A limited token's splice looks a channel id up twice.

**Test.** `TestASplicesChargeHasTheIDOfFormat7HoweverItsChannelIsNamed`, `TestAKeyOnAnotherChannelCannotTakeOverACharge`.
