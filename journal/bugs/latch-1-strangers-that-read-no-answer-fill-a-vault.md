# latch-1: strangers that read no answer fill a vault

Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** 448 such callers held all its connections, and a running phone could not pay.

**Cause.** A connection that was sending its answer was in no queue, so it could not be closed to make room. A stranger could keep it there for a minute by not reading.

**Fix.** Every connection can be closed at any time. Strangers give way first, those of the address with most before the others, and a stranger's connection ends after 8 refusals. [The design](../fair-keepers.md) has the rules for the whole kind.

**Tests.** `TestStrangersThatReadNothingGiveWay` and `TestAStrangerIsRefusedOnlyAFewTimes`.

**Cost.** A connection's first call waits for one more read of the store.
