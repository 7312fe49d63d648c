# Restarting a replica whose disk may be old

## The problem

Raft assumes that a disk never goes back in time. A restored backup, a rolled-back volume and a new
disk all break that, and the replica cannot tell. It may then vote twice in a term, or help elect a
leader that lacks a record which it had acknowledged. For a channel, that means signing from a
revoked state.

## Options, in a model written before the code

| Rule at restart | Result |
| --- | --- |
| Always raise the term | Deposed the leader every time, and deadlocked in 5 of 12,000 runs |
| Raise it only when behind | 1,136 panics and a divergence |
| Copy the best log first, vote left free | Two leaders in 13 of 12,000 |
| Copy the best log first, vote spent | No failure in 36,000 |

So a starting replica stays out of Raft until both others have reported, copies the best log, and
starts at the highest term with its vote spent. The price is that a replica which restarts while
another is down waits for it, or for the operator, unless that one has been [sidelined](one-down-another-restarts.md).

## What the model left out

**Snapshots.** Raft pushes a snapshot as one message, and only to a member. The rule needs a copy
before the replica is a member, and from a source that may not lead. One pull protocol now serves
both cases. When Raft wants to send a snapshot, the follower is only told that it is behind. It steps
out, pulls, and steps back in. It skips the poll, because the third machine may be dead just when
this replica is needed for a majority.

A copy replaces the replica's own log only if it is complete and ahead in Raft's order, and reaches
what the poll reported. Otherwise the poll starts again, since the source may have changed. State
is built under a new key prefix, and one write switches to it.

Pieces are 256 kB, one at a time, each asked for when the last is stored. That is the only throttle.
Copying 200 MB took 1.9 s over loopback, with all three replicas on one disk. Meanwhile the same
group's commits went from p50 0.6 ms and p99 1.1 ms to 1.1 ms and 3.5 ms. With a long round trip
this will be slow: 256 kB per trip, for each group.

**Empty disks.** An empty disk and a new cluster look alike, so `Format` marks the founding disks. A
disk that was merely found empty reports itself as blank. One blank disk copies from the others. Two
wait for the operator.

**Old reports.** A report that was meant for an earlier life of the process could be late. Each poll
carries a nonce.

**Overrides.** If two machines go on without records that the third has applied, Raft would not
notice: a follower acknowledges any append below its commit index unread. The replica now compares
terms there, and stops with a message.

A side effect of the rule is that votes need not be stored at all. Only the term is.

## Elections from a seed

Raft draws its election timeout from `crypto/rand`, and offers no hook. So followers are never
ticked. The core keeps its own seeded timer, calls `ForgetLeader` after 0.8 s of silence, and
`Campaign` after 0.9 to 1.25 s. From a leader's crash to the next answered write took 0.96 s on
average and 1.17 s at worst, in 40 simulated runs. One seed replays to the same packets at the same
times.

A group's first machine campaigns at once if no report names a leader, which spreads leaders at
start. A returning machine deposes nobody. It also gets no leadership back: after a failover the
other two carry all groups until their next election.

## Evidence

`go test ./internal/replica/core -run NothingReleased -seeds 3000` runs the real core, log and store
in simulated time, with power cuts, freezes, one-way cuts, slow disks, lost, late and repeated
packets, and one bad disk at a time. All 3,000 seeds passed. They reached 61,406 crashes, 8,330
rollbacks, 6,260 wipes, 90,182 state copies and 27,430 elections, and released 5.4 million effects.

To see whether the checks can fail, the core was broken in ten ways.

| Break | Seeds that fail, of 140 | A directed test that fails |
| --- | --- | --- |
| The gate opens at once | 89 | `TestLeaderDoesNotWaitForItsOwnDisk` |
| A single replica's gate ignores the flush | 17 | |
| A follower acknowledges before its flush | 3 | `TestLeaderDoesNotWaitForItsOwnDisk` |
| A leader counts itself before its flush | 1 | `TestLeaderDoesNotWaitForItsOwnDisk` |
| Fences do nothing | 0 | `TestThawedLeaderAnswersNothing` |
| One report is enough | 25 | `TestRestartWaitsForBothOthersOrTheOperator` |
| The best log is not copied | 35 | |
| The others' terms are ignored | 1 | |
| The vote is not spent | 0 | `TestNoSecondVoteInATerm` |
| Reports need no nonce | 0 | `TestReportsToAnEarlierLifeCountForNothing` |

The expectation was that random faults would catch all ten. Three passed every seed, and two of
those passed the whole suite as it then stood. Each needs a coincidence within a few milliseconds,
or a load with reads and no writes. Their directed tests were written afterwards.

## An override could use a term twice

An outside review varied the one override test that we had, and broke it. If the absent machine had seen an election that the
others had missed, they used that term again. Raft then took two different logs for the same, and the absent machine later led with
mixed state, in 20 of the 20 seeds that got that far. After two missed elections the wrong machines stopped, in 33 of 40. An override now
leaps the term by 2^32, and a copy that would move a replica's applied index backwards stops it. All of those seeds pass. A machine
that is far enough behind to be sent a whole snapshot still takes it without noticing what it loses; it is then a correct replica of the new history.

## An answer does not mean that all three are in

`TestCutOffLeaderAnswersNothing` failed once on a busy machine, with no leader for 60 s. Its log showed two followers at the same
term, which looked like a stuck election. One of them was the cut-off leader; the third machine was not in the log. With 40 copies
of the test on three cores, 263 of 1,000 runs failed, and in all 263 the third machine was still waiting for the leader's report. Two
replicas can meet the rule, elect and answer before the third has asked again, 100 ms later, and the test cut the leader at once.

Letting the third in would be unsafe. It has one report, and cannot tell this case from one where its disk has forgotten a record
that only the cut-off leader holds. A freshly formatted disk is no exception, since a backup of one looks the same. Asking sooner
would only narrow the gap. So the test now waits for all three before the cut, and passed 1,000 of 1,000 under the same load. The
early cut has its own seeded test. In 1,500 seeds, 1,420 elected a leader; the other 80 named the cut-off machine as the reason, and
went on when it came back.
