# clients-3: a second `phone.Start` by another path is let in

**Found by** the model that tested the clients.

**How it showed.** Two nodes wrote one log, confirmed records were lost, and the channel was force-closed.

**Cause.** A POSIX lock lets its own process in, and pebble's guard for that goes by the path's text.

**Fix.** The folder is also held with `flock`, which goes by the inode. That comes first, so a refused start never opens and closes the lock file,
which would drop the other lock. The old lock stays, since earlier releases and other hosts see only that.

**Tests.** `TestADirectoryInUseIsRefusedByAnyPath`.
