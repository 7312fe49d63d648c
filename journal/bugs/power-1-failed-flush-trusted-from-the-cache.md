# power-1: one failed write, a restart and a reboot, and the node never starts again

**Found by** the model that tested power cuts and failing disks.

**How it showed.** The restart read the frame whose flush had failed, acted on it, and counted it in the next segment's header. After a reboot it was
not on the disk.

**Cause.** After a failed flush Linux keeps the pages and calls them clean, so the start's sync wrote nothing.

**Fix.** A start writes the last thing that it read of each segment again, from its own memory, and then syncs. A run ends at its first failure, so
nothing earlier can be missing. Doing so for every segment also mends a node that 5e3de31 has restarted, if the host has not rebooted since.

**Tests.** `TestWhatAStartReadsAfterAFailedFlushOutlastsAReboot`, on a file system that fails as Linux does.

**Cost.** One small write and one sync for each segment at a start.

**Not chosen.** Dropping the cache with `fadvise`. It is only advice, and phones may lack it.

**What an upgrade cannot mend.** After the reboot the frame is gone and later records build on it. Such a node is still refused.
