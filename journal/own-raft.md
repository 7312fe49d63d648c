# A Raft of our own

## The problem

Each shard's Step is a record, and with 48 shards a payment makes about eleven. On `rush-short.toml --scale 0.15 --load 1.2` a payment made 358 allocations with 48 shards, 71 with 3, and 966 with 384.
Nearly all of the difference was etcd's library, at about 30 for each record: since 3.7 every number of a message is a pointer, a proposal is cloned by reflection, and storage is told and answers by messages.

We were also using little of it. Timers, snapshots, stored votes, the transport of membership and the empty appends were all ours, or switched off, and [five of our uses](sources.md#where-the-use-of-raft-departs-from-its-documentation)
went against its documentation. Fifteen calls of `advance` were there only to make it act on what it had been told.

## Options

| Option | |
| --- | --- |
| Keep it, and write fewer records | A shard's record is what its effects wait for. Fewer means slower |
| Our own steady path, and the library for elections | Both would hold the log's end, the commit and each follower's progress. They would have to hand these over at every lost packet, which is where Raft's faults are. Not built |
| One Raft group for all of a machine's shards | One record a turn. But a shard could no longer move or fail over by itself, and the stored logs could not be read. Not built |
| **Our own** | `election.go`, `replicate.go` and `follow.go`, about 330 lines. With what they made needless, the package is under 200 longer |

Each input acts at once, and an entry is applied as soon as it is known to be committed, so there is no "ready" state to forget. Only two things wait for the disk: `promise`, for a vote or an acknowledgement,
and `onFlushed`, for the leader's own. A record costs its leader one copy, and a follower keeps it in its packet. A phone's flush needs no closure either.

The stored log is unchanged, but for an entry that changes the membership. That was the library's protobuf with our fifteen bytes at its end, and is now those alone. Reading the last fifteen serves for both.

## What it gained

One run each, on 8 cores with AVX-512 IFMA. The machine's speed drifted by 40% between runs, so CPU is given as shares of the hub's profile.

| | Library | Ours |
| --- | --- | --- |
| Allocations a payment: rush, 48 shards | 358 | 78 |
| rush, 384 | 966 | 147 |
| 100 payments a second, 48 | 1,388 | 334 |
| 100 a second, 384 | 3,409 | 913 |
| Receiving, ticking, proposing and applying: rush, 48 | 10.1% | 5.3%, of which 1.3 is the store's |
| 100 a second, 48 | 16.7% | 7.1% |

"Ours" has ten minutes of other work on the payment's path in it too, which is some of the first row.

## How we know that it is safe

The older random tests notice a fault only when a released record is lost, which needs several things to go wrong in a row. So `TestRaftKeepsItsPromisesToAnAdversary` was added. It knows no time:
it picks which packet arrives, how late and how often, which disk flushes and who campaigns, among four machines whose replicas move. After every move it checks Raft's own promises against what was sent and flushed.
A hundred games take 3 s, and have about 6,800 leaders and 2,400 changes of membership.

We planted 22 faults, one at a time.

| Found by | Faults |
| --- | --- |
| The adversary, each within 10 games | An acknowledgement before the flush; the leader's disk counted early; an earlier term's entry committed by counting; a vote for a shorter log; logs compared by length alone; two votes in a term; a pre-vote counted as a vote; a term not stored; a late append that cuts the log; an append's term not checked; a commit past the append, or past the heartbeat's match; a joint decision by the old voters alone, or by the new |
| Older tests | A restarted machine's vote not spent; a sidelined machine heeded; progress kept for a member that has left |
| `raft_test.go`, written because the adversary missed them | An earlier term's acknowledgement; its own vote of an earlier term; an earlier term's flush; no lease; a leader that never steps down |

With three voters, the first three of the last row need a leader to lose entries that it and a follower both had, and then to lead again. The other two cost only time.

**One fault was our own, and an older test found it.** A follower that is sent what it has applied may tell the leader to skip ahead. Once a repeated probe carried no entries, a machine that had been
overruled could skip to the leader's very end, and so acknowledge records that it never saw, without stopping. `TestOnlyTheOverruledMachineStops` failed. It now always leaves an entry of the leader's term to be sent.
We first took that failure for two planted faults being caught: run the tests without a fault before counting those with one.
