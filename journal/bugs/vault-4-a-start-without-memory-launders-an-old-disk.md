# vault-4: a start without shared memory makes a rolled-back disk pass for intact

**Found by** the model that tested backups, restores and upgrades.

**How it showed.** In the scene of [heirs-1](heirs-1-a-dead-start-launders-an-old-disk.md), the first start had a read-only `/dev/shm` and exited. The next went on as intact, and 20 confirmed invoices were `not_found`.

**Cause.** A process that did not see the page began a segment all the same, and left the lineage's name on the disk. The log then ended past the page's position.

**Fix** (`lastword.Forgo`). Such a process takes the name off the disk before it begins a segment. That covers a folder that is refused, a page that cannot be opened, and a start on another host that dies.

**Tests,** which failed before: `TestStartsWithoutTheHostsMemoryHideNoOldDisk` and `TestEveryDiskButTheLastHasGoneBack/after_starts_on_it_that_died,_and_found_no_page`. The finder's script and its control pass.

**Cost.** One more small write in the first start after a reboot. A sound disk that has run without the memory, and then finds the old page again, is taken to have gone back.
