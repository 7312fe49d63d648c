# unlisted-4: thefts within a channel's quota count for nothing

**Found by** the model that listed the journal's open remarks. A payee that holds up its close can take a forward. What fitted its channel's quota never counted toward `risk.payee_limit_sat`, even once it was lost.

**Cause.** The quota keeps strangers from jamming a customer, and it outlived the channel's close.

**Fix, in part.** A force-closed channel has no quota, so all that it may lose uses up the limit. The first version also counted the forwards of a funding that can never be mined, which kept that channel loaded and held up the repayment of its peer. `TestALostFundingIsPaidBackWithThePaymentsThatWereInFlight` caught that, and such a channel now counts for nothing.

**Given up,** after [an attempt](unlisted-13-cures-that-were-worse.md). Thieves with many channels can use all their quotas at once.
A thief's forward is the same as a customer's when the hub signs it, so any bound on what thieves can take is also a bound on what all honest customers can have in flight. A bound on the sum of the quotas would let the same strangers fill it with held payments, for free, and stop every customer's.

**Cost.** Large forwards have less room while channels close with HTLCs.

**Test.** `TestWhatPayeesStealWithinTheirQuotasUsesUpTheLimit`, and `TestOpenBugPayeesWithManyChannelsStealMoreThanTheLimit` for the rest.
