# Voting before the penalty history has arrived

## The problem

A new replica copied all of its group before it voted, and most of that is penalty history. Until then the group could spare no further machine.

`BenchmarkReplacement` stocks two machines with 48 groups, the rows of 48,000 channels (125 MB) and synthetic history, and starts a third on an empty disk, with a round trip of 30 ms. All three share four cores of a busy host,
and the clock includes the start of all three. Each figure is one run.

| Seconds until it votes in every group | No history | 100 MB | 1 GB |
| --- | --- | --- | --- |
| One piece in flight, as in 0.5.0 | 3.9 | 10.3 | 37.6 |
| Four pieces in flight | 2.0 | 7.4 | 31.7 |
| Backfill, four pieces for each Core from the start | | 5.8 | 18.8 |
| **Backfill, one piece for each Core until all its groups vote** | 2.2 | 5.0 | 3.1 |
| The same, until it has all the history | 2.2 | 7.3 | 27.8 |

So a copy runs at 30 to 40 MB a second here, and more pieces in flight gain little, because the cores are the limit. A month of Harbor Lane's busy spell is 630 GB, of which a machine of four holds 470. **That would have taken about four hours,** and
a month at 500 payments a second about half an hour. Both are computed. The backfill takes as long, but the vote no longer waits for it. Nothing above 1 GB was run.

## The options

They were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Immutable files beside the store, like the history of forwards | A second store, with its own checksums, scrubbing, digests, backups and moves of slots. Pruning one channel would rewrite files |
| Join with the log alone, and copy all the rows afterwards | Each deleted row needs a tombstone until the copy has passed it, and a payment deletes several |
| Join without the history, and then repeat the usual copy in the background | The least code. But it can lose confirmed records: see below |
| **Join without the history, and fill that range of keys under the log's writes** | Chosen |

**The hard case.** A and B are complete, and C lacks the history. A stops, and B and C commit for an hour. Then B's disk is lost, and A returns. Before, C had no vote, so nothing was committed in that hour. Now C has the only current rows,
and A the only old history. The usual copy needs a source that is both. So an early vote is safe only if a *stale* replica can supply the history.

It can, if C remembers every write in that range since the entry at which it joined, deletions too. Any other key has had the same value ever since, on every replica that has that entry. So C stores deletions in its gap as tombstones,
and takes a backfilled row only where it has nothing. History is seldom deleted, so there are few. The source then needs no state, no pinned log and no snapshot, and the backfill survives restarts at both ends.

Three details came out of that argument, and each has a test that fails without it.

- The store forgets a key that is created and deleted between two checkpoints. A backfill in between would bring it back, so history is exempt.
- A may hold C's entry without knowing that it is committed. It reads its rows under its unapplied log.
- A source may be ahead, with records that an override later passes over. C holds a piece until it has applied as far, and checks it against the stored forks.

## Who defers

An empty replica, and a newcomer only if the machine that it replaces is gone. A move between running machines gains nothing by an early vote, and would lose a copy. A replica that is merely behind would have to give up its
own history, so at first it copied everything. It [now defers too](bugs/backfill-1-no-vote-until-a-full-copy.md), if all the others are complete.

A replica that lacks history is treated as a damaged one already was: it votes, hands over any lead that it wins, and is not copied. Its leader lists it as behind. So the balancer, the repair of other replicas, the erasing of a replica that
has moved and `cluster status --wait` all wait for it, as they did for a copy. It does not punish from its own disk either. It could take a cheat's balance, but would miss HTLCs, and compete with a complete machine's penalty.

If every disk with the older history is lost, the group waits, although the new replica has all the current rows. To go on without that history is better than a backup.
That seemed to need an order of its own, since `cluster override` is given to every waiting group, and could end a backfill that was only slow. It does not: an override [gives the history up](bugs/roll-3-a-survivor-that-lacks-old-history-never-serves.md) only when every other member says that it has none.

## A wrong guess

Letting backfills run at full speed from the start looked harmless, since they have their own turns. But they share the link and the store's one queue with the first copies of the remaining groups, and the last of those voted after 19 s.

## Evidence

`TestABackfilledGroupEqualsItsSource` is a seeded model of the store's half. `TestNoHistoryIsLost` runs the usual storm of crashes, cuts and bad disks from the moment of a wipe, and compares all rows of all replicas at the end.
Thirteen rules were removed one at a time, and a test failed for each.
