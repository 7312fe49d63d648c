# ballot-2: a repair that had waited about two hours never ended

**Found by** the model that tested the hub's Raft and storage in 0.6.0.

**How it showed.** A machine with damage in a recent table waited for an absent one. After 65 checkpoints its store took no more writes. It discarded its replicas when the other returned, and never copied them again.

**Cause.** A damaged table of level 0 fails every compaction, and pebble does not set it aside. At 64 sublevels pebble stalls every write, and the repair needs writes.

**Fix.** Pebble's threshold cannot change while it runs, so it is off. `awaitCompaction` makes the same stall, but not while there is damage. A compaction that follows a failed one rests for 250 ms before it writes. One that fails before its first write still retries at once.

**Test.** `TestDamageInLevelZeroStallsNoWriteHoweverLongItsRepairWaits`.

**Cost.** Each write of a checkpoint or a copy reads pebble's metrics. A machine that waits for its repair gains a table at each checkpoint, so its reads slow down.
