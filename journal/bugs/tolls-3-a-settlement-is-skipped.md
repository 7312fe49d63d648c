# tolls-3: seconds without a chain server drop a period's settlement

**Found by** the model that tested the fix of pouch-5. That fix made it.

**How it showed.** A hub lost power over the due time, and its servers returned 11 s after it. It made no settlement until the next period, and said nothing.

**Cause.** `tickTimer` moved `Due` on, but began no muster while the rate was unknown.

**Fix.** The timer always begins its muster, which waits for the rate before it asks a shard. The stored `Mustering` carries that over a failover, and the next period's muster replaces one that still waits.

**Not taken.** Holding `Due` back, which would have left tolls-4 to a second guard.

**Test.** `TestAScheduledSettlementWaitsForTodaysRate/the_timer`.
