# warder-2: a restored directory that was damaged before its first start ran without its data

**Found by** a model that tested backups and restores in 0.6.0.

**How it showed.** With one bit changed in the manifest, or with an empty marker file lost in a copy, the node started with some or all of its groups empty. A phone then overwrote its vault.

**Cause.** A restore put its rows into tables, and began the log at its first segment. `Verify` takes such a log for one that has every record.

**Fix.** A restore ends as a checkpoint does. It begins a second segment, notes that in the state's last write, and drops the first. So the usual check finds a state that lacks anything. A directory that 0.6.0 has restored and never started has no such guard.

**Test.** `TestARestoredDirectoryThatLosesAnyOfItsStateDoesNotStart`.

**Cost.** A few more flushes in a restore.
