# ballot-6: a machine with 2 GB free never settles

Found in 0.6.0 by the model that tested damaged and full disks in a cluster, on the real programs.

**How it showed.** It never copied the history of forwards, so `cluster status --wait` did not end, and no message named the disk.

**Cause.** With less than twice the needed space free, the archive copied nothing, while the status waited for all of it.

**Fix.** It copies within the 32 MiB of slack that it has on such a disk, unless the machine is short of space itself. A copy that would pass that is refused, and the status then names the disk.
The first version judged the room before it knew the copy's size. The copy then pushed out an older one, which made the rest unwanted, and the cluster would have looked settled without it.

**Test.** `TestCopiesPushOutNoNewerForward`, and the script.

**Cost.** One more field in a machine's answer, from format 10 on.
