# reports-3, roots-6: a moment with a fast clock does lasting damage

**Found by** the models that replayed other projects' reports and traced the roots. After five seconds a year ahead, a hub's channels left the graph for good, and a token's charge never lapsed.

**Cause.** Each update was dated after the last, and no refresh was due before it. A charge lapsed 24 hours after whatever date it had.

**Fix.** A timestamp that is over a day ahead has reached nobody's graph, so it sets no floor, and its `channel_update` or `node_announcement` is signed again (`lnwire.NextTimestamp`). Our own graph lets such a message be replaced. A charge that is over a day ahead is dated anew. Both mend what 0.4.0 has stored.

**Cost.** A clock that is days behind looks the same. An update that is signed then is ignored until the next, and the day's charges lapse when the clock is set right.

**Test.** `TestAMomentWithAFastClockDatesNoLaterUpdate`, `TestAChargeThatAFastClockHasDatedLapsesADayAfterThatIsNoticed`.
