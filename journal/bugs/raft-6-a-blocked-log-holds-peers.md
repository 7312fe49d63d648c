# raft-6: a machine whose standard error blocks keeps its phones, and serves none

**Found by** the model that tested replication.

**How it showed.** The log's reader stalled, and the others took the machine's leads. 65 s later its phones were still linked to it, and it counted as fit.

**Cause.** Workers logged with a blocking write. A worker counted as stuck only if the disk hung too, and gossip waited for the workers.

**Fix.** The log goes through a queue of 4 MiB, which drops and counts what does not fit (`daemon/logqueue.go`). A worker that has been in one turn for 10 s is stuck whatever the cause: its peers
are sent away, the status answers without it, and the machine is unfit. Gossip has a goroutine of its own.

**Tests.** `TestALogThatIsNotReadBlocksNobodyAndCountsWhatItDrops`, `TestAHungWorkerLetsItsPeersGo`.

**Cost.** A process that is killed or panics may lose the lines of its last moment. A clean stop waits up to 2 s for them.
