# raft-9: `cluster add` and `cluster drain` hang while one machine's disk does

**Found by** the model that tested replication.

**How it showed.** Both exited 75 after a minute.

**Cause.** They waited for every linked machine to store the new list. The hung one could not, and could not say so either, since one goroutine stored the list and sent the reports.

**Fix.** They wait only for machines that [answer](raft-7-a-mute-adviser.md) and whose disks do. Reports wait for no disk.

**Test.** `TestAHungDiskHoldsUpNoAdditionOrDrain`.

**Cost.** None found.
