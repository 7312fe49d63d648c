# raft-7: a first machine that cannot dial stops all moves

**Found by** the model that tested replication.

**How it showed.** A drain got no answer and moved nothing, while machine 0 could be dialled but could not dial.

**Cause.** A machine counted as present if our link to it was up. So the others left the advice to one that took itself for alone.

**Fix** (`replica/presence.go`). One test serves the adviser, the wait for a new list, the sideline and the status. A machine *answers* if its report is under 3 s old, echoes one of ours, and says that its groups
are added and no worker hangs.

**Test.** `TestAFirstMachineThatCannotDialStopsNoDrain`.

**Cost.** None found.
