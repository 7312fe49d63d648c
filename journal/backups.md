# Backups

## The problem

A backup was a copy of a stopped machine's directory. A hub of over three machines has no directory with all its groups, and on a new host a copy looks like a
move, so a node could publish a revoked commitment from it. Only the chosen options below were built.

## One moment for all groups

Snapshots at different times would leave a message sent in one group's rows and unknown in another's, or received and never sent. A forced recovery survives that, but loses what the message carried.
Comparing the mail counters and trying again would never succeed under load. So each leader's worker pins its groups and stands still until all have, which takes a round trip.
With that pause removed, `TestABackupIsOfOneMoment` fails.

The snapshot that replicas copy from sorts a group's recent writes on its worker, which is too slow for such a pause. A pinned group only keeps the list of its records, and the reader sorts them.

## The label

| Option | Why not, or why |
| --- | --- |
| The file that `recover --declare-stale` writes | It can be lost in copying, and each machine needs its own |
| **Raise each group's term, as after stale disks** | It is in the same write as the rows, is replicated with them, and the groups already act on it |

The log keeps its true last position, so a newer disk of the old hub still outranks it.

## The restore

It is a form of `init`, and so founds a new node with any number of machines. Filling existing directories one by one would need less room on one host,
but two replicas could then be filled from different backups, and differ for good.

`BenchmarkRoundTrip` backs up 512 MiB at 60 MiB a second, where the pace is set to 64, and verifies and restores it at 78, on three cores of a busy host.
