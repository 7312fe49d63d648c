# ballot-4: a bad sector stopped a machine at every start

**Found by** the model that tested the hub's Raft and storage in 0.6.0.

**How it showed.** Reads of one page of a table failed with EIO. The machine stopped 30 times in 30 s, and never repaired itself.

**Cause.** The scrubber took EIO for damage, and the rest of the store did not. So a compaction that met it broke the DB, and was due again at each start.

**Fix.** `sectorFS` marks EIO from a table as corruption where it arises, so pebble, the readers and the scrubber all judge by `isDamage`.

**Test.** `TestAReadThatFailsAnywhereEndsInAnErrorAndNeverInFewerRows` requires that EIO damages one group and leaves the DB running.

**Cost.** A read error that passes now has a cluster's machine copy that group again. It used to stop the machine with all its groups.
