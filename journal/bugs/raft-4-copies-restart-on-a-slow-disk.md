# raft-4: on a disk whose flushes take 0.2 s an emptied machine never catches up

**Found by** the model that tested replication.

**How it showed.** In 120 s, copies began again over 500 times, and nothing was kept.

**Cause.** The receiver said nothing while it stored a piece, and the source forgot the copy after 3 s. All groups' pieces waited in one queue.

**Fix.** The receiver asks once a second that the copy be held, and the source keeps it for a minute of silence. Few copies run at once: see [raft-3](raft-3-copies-flood-a-narrow-link.md).

**Test.** `TestAnEmptyMachineIsSentItsDataOnce`, with jobs of the store that take up to 8 s.

**Cost.** A source holds a snapshot for a minute after its receiver has died.
