# Scrubbing, and repairing one replica

**The problem.** Only a compaction or a copy read a follower's tables. One flipped bit lay unseen until a failover, and then stopped the heir with all its groups, just when the hub had no machine to spare. After a restart it counted as sound again.

**Finding it.** A goroutine checks every block's checksum at 1 MiB a second, through its own table reader. Pebble's iterators were not used: its cache would hide damage, and a scan would evict the blocks that payments need.
A read that fails marks its group, and has that table checked at once. A step pays two atomic loads of a nil pointer.

**Getting rid of it** was the hard part, since all groups share one pebble. These options were weighed by reading pebble's source. Only the last was built.

| Option | Why not |
| --- | --- |
| Stop, and have the operator empty the disk | It takes all the machine's groups out for one block, and needs a person |
| Copy into the next generation, and delete the old range, as a lagging replica does | A compaction still reads the bad block, and fails for good. If the block straddles two groups, a seek into the new generation lands in it too |
| Copy first, then `Excise` the old generation | `Excise` reads the blocks at both ends of its span. With a block that straddles two groups no span fits, since one group's new generation lies between the two old ones |
| `Excise` the table's whole bounds | A table of level 0 spans every group |
| Empty the groups around the damage, `Excise` them, then copy | Chosen |

The scrubber reads a damaged table from both ends. The groups of the last readable keys bound the span, so both its ends are in sound blocks. Damage in the index, the filter or the footer takes the whole table's groups.
The marks, which hold each replica's term and position, exist on no other machine. They are kept in memory too, and go back in by the same atomic `IngestAndExcise`. With 120 seeded flips in a table of six groups, a third of them aimed at its last 3 kB, all 120 were found, and 101 left some groups untouched.

**Emptying first must not cost a confirmed record.** The plan was for a damaged replica to step out at once. But its log is sound, and if the leader has just died its vote is the majority. It may even have the longest log.
So it stays in Raft and runs no App. If it wins an election it replicates its log and hands over. It is emptied only when every other member reports all its entries, and it takes no entries while it asks, or under load every answer would be out of date.
From then on it is an empty disk for that group, which the restart rule already covers, also after a crash at any point and under 0.5.0.

All the groups that share some damage go together or not at all. At first each went when it could, and [two machines then waited for each other](bugs/tcluster-keys-and-repairs.md).

**A wrong guess.** The first test of the store failed with `EOF`, which looked like a kind of damage that pebble does not label. The test had truncated the file in order to rewrite it, under a background reader.

**Not built.** Scrubbing of the log, which is short-lived. A node of one machine has nothing to repair from, so it [only reports damage](bugs/roll-20-nothing-scrubs-a-lone-node.md).

## Comparing replicas

A checksum is computed from whatever the memory held, so it cannot show a wrong row. Only another replica can.

| Option | |
| --- | --- |
| A running hash of each group's rows | A write would have to read the value that it replaces, and followers read nothing |
| Digest at every index that is a multiple of some number | It needs no request, but an idle group would never get there |
| An entry in the log that asks for a digest | No replica could miss it. But it is a new stored kind, which a replay would have to skip |
| **A packet that names the leader's next entry** | Chosen. It travels ahead of that entry, and one that is lost costs only a comparison |

Each replica pins its rows as a backup does, hashes them at 4 MiB a second, and tells all the others. Each then judges only itself. One that differs from a majority is set aside like a damaged one, and keeps its rows.

**Wrong first.** It was also repaired like a damaged one. A tester gave a leader a wrong row, and had a second machine start on an empty disk and copy it. Those two then outvoted the only sound replica, which erased the right rows (tdisk-1).
A checksum proves that a block is bad, and a vote does not. We could count a copy and its source as one witness, but that must be stored, and followed through copies of copies. This fault is rare enough to be left to the operator.

The verdict was at first only in memory, so a restart let a wrong replica lead again, and a snapshot or a move could still erase a right one. It is now stored beside the group's mark. An outvoted replica refuses a snapshot, which costs its vote,
and is not erased when it moves away. A restart had also been the only way to side with that replica, so `cluster override` now clears the verdict if no other replica leads.
The first group is random, or a machine that restarts often would compare only its lowest ones. The first time stays 5 minutes after the start, since a machine is busiest just after that. One that keeps restarting sooner has an alert.

With 48 shards on three machines, a group's turn comes every 80 minutes. A wrong row on a leader can be acted on before that, and whatever it wrote then is on every replica. The alert says so.

## Holes that 0.6.0 has left

[ballot-1](bugs/ballot-1-a-bad-block-leaves-rows-out-of-a-copy.md) made copies that lack a run of rows, and the damaged source often repaired itself from such a copy. The comparison then set aside the only sound replica.

A hole lies before the penalty history, and the log only puts and deletes. So a holed replica has a subset of a sound one's rows, whoever has led since.

| Option | |
| --- | --- |
| Prove the subset, and discard the holed replica | It would mend the hub unattended. But it needs an exchange of keys or a tree of hashes, for a fault that no new copy has |
| Let the replica with the most rows win | One stray row from a fault of memory would set aside a sound majority |
| **The same, but only over replicas that were copied** | Chosen. A replica's generation says whether it ever was, and one that never was vouches for all with its digest |

So a digest also has the count of those rows. A holed replica is set aside and keeps its rows, with the usual alert, and its vote counts for the replica that has more. A stray row can still set aside two sound replicas if both are copies. Nothing is erased then either.
A verdict is no longer final when a majority has spoken, since the last digest may be the one that shows the hole. For the same reason a copy that has been set aside is cleared only once all have spoken.

A hole that all replicas share cannot be found this way. The export's reconciliation shows it if it took rows of the ledger.

`TestAReplicaWhoseRowsDifferKeepsThemAndDoesNotLead` once saw about 190 comparisons without a verdict. Its period is 300 ms, which is three heartbeats. An idle follower learns of a commit up to two heartbeats late, and may then wait for two other digests, so the next request can overtake its own.
With fixed periods such a phase lasts for good. That cause is inferred, since the failure did not repeat. The period now varies by a quarter either way.
