# hops-4: a hub's own payment that was unsigned when the link dropped did not wait

Found in 0.6.0 by the model that tested forwards amid settlements, on the real programs.

**How it showed.** A keysend failed as `peer_offline` after 0.1 s, and woke nobody.

**Cause.** The channel decided which offers may wait, and allowed only forwards.

**Fix.** The channel only says that it has taken the offer back, and `parking` decides. A forward that came under a quota no longer escapes it by being taken back.

**Test.** `TestEveryKindOfPaymentMeetsEachSceneAlike`, in the scene "the link drops before it is signed".

**Cost.** None.
