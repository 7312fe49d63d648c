# raft-8: after 10 minutes of one cut link, replicas move to and fro

**Found by** the model that tested replication.

**How it showed.** Up to 177 moves a minute among 13 groups.

**Cause.** Each of the two took the other for lost, and itself for the adviser.

**Fix.** Their reports go [round the cut](raft-2-one-cut-link.md), and a machine is present [if it answers](raft-7-a-mute-adviser.md), by whichever way.

**Test.** `TestOneCutLinkMovesNoReplica`.

**Cost.** None beyond those.
