# record-7: an abandoned opening has no last event

**Found** by the model that checked the record. Whoever followed the events had such channels as `opening` for ever.

**Cause.** Events were raised only for listed channels, and one that is forgotten stops being listed.

**Fix.** A channel that has had an event gets `closed`, with its reason and no balance, when it goes. The end that accepted it keeps it for 2,016 blocks in case the funding is mined after all, so its event comes then.

**Cost.** None.

**Tests.** `TestAnAbandonedOpeningHasALastEvent`.
