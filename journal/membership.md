# Changing a group's machines

## The problem

The [restart rule](restart-rule.md) has a replica ask the other two. Once machines can change, a disk that is rolled back also forgets
who the other two are, and a machine that was replaced can return and agree with it.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Three fixed Raft ids, with a move treated as a lost disk and a restart elsewhere | The simplest, but the newcomer needs both survivors. A death in mid-move stops the group, and a planned move uses up the one bad disk that is allowed |
| End the group and found a new one | Every move cuts the shard's peers off |
| Add a fourth voter, then remove one | It needs three of four. Replacing a dead machine then depends on the newcomer |
| A learner, then joint consensus, then the new three | Chosen. The two that stay are a quorum throughout, and any one of the four can die |

Raft's library applies a change when its entry is applied, and relies on the stored commit index, which an old disk does not have.
So every packet between replicas ends with the sender's newest committed crew, in 15 bytes, and the receiver adopts a newer one. A
starting replica asks every member, and asks again if an answer shows a newer crew. A learner cannot ask all, since one may be the
dead machine. It needs a majority that includes a leader with no change pending, which proves that it has had no vote yet.

## Who decides

The design put placement in the control group. But the way out of two lost machines must work with no quorum, and a machine needs
addresses before it can reach any group. So the list of machines only grows and is passed round, and one machine advises moves from what
the leaders announce. A formula such as rendezvous hashing cannot see a busy shard.

The first version of `add` gave two concurrent callers one number: it took "the others have nothing to learn from me" for "the others
agree". `TestAdditionsAtOnceGetDifferentNumbers` caught it on a loaded host. Two additions within one round trip, at machines that cannot
reach each other, can still collide. The loser then shows as unreachable, since nobody dials it.

## Two old disks

Two rolled-back disks used to go unnoticed. Each replica now stores the last entry that all had flushed, and two that start without it
wait, as two empty ones do.

## Evidence

`go test ./internal/replica/core -run SeatsMove -seeds 1500` moves seats and leaders at random among four to seven machines, under the
restart rule's faults and others aimed at each step of a move. All seeds passed, with 15,475 moves, 5,766 cancelled, 16,470 handovers,
21,920 crashes, 3,045 rollbacks and 6,226 wipes. That was before the check for two old disks. A later run of 5,000 seeds ran out of
memory and gave no result, because finished seeds were never freed. With that mended, the first 1,000 seeds pass on the final rules.

| Break | Seeds that fail, of 120 | A directed test that fails |
| --- | --- | --- |
| Stamps are ignored | 120 | `TestADiskFromBeforeEveryMoveFindsItsGroup` |
| A newer crew ends the poll | 40 | `TestARemovedMachineAndAnOldDiskMakeNoMajority` |
| Added machines are not waited for | 13 | The same |
| The crew is not stored | 32 | `TestAFollowersSeatMovesWithoutABreak` |
| No joint step | 7, five by a refusal from Raft | `TestASplitAtAnyStepOfAMoveLeavesOneHistory` |
| A change counts before it commits | 7 | |
| Two changes at once | 1 | `TestOnlyOneChangeIsUnderWay` |
| The old seat is erased early | 1 | `TestAnyOneMachineCanDieAtAnyStepOfAMove` |
| The App steps during a handover | 105 | `TestAHandoverIsQuickAndDropsNothingAtTheGate` |
| A learner asks nobody | 2 | `TestANewcomerNeedsTheLeaderAndOneMore` |
| A learner does without the leader | 1 | The same |
| A learner asks only the leader | 0 | The same |
| A restart does not wait for the newcomer | 0 | `TestARestartDuringAMoveWaitsForTheNewcomerOrACancel` |
| Voters use the learner's rule in a move | 0 | The same |
| A removed machine is listened to | 0 | `TestARemovedMachineIsNotListenedTo` |
| Old disks are not counted | 0 | `TestTwoOldDisksWaitForTheOperator` |

Random faults missed five. Their directed tests check that the rule is followed; only the last shows a record that would be lost.

`-bench Record` with three machines, four alternating runs on a shared host: 201 to 270 us of CPU a record before and 217 to 240 after
with 32 groups, and 97 to 115 against 104 to 113 with 512. Allocations were the same. An idle group sends 50 packets a second on 3
machines and 155 on 24.

## Not done

Peers are not told of new addresses. A host that goes silent is noticed by its peers only through pings, in 11 to 28 s, though its
groups have leaders again in about one. A machine's groups are spread over its workers by the founding formula, which is less even after moves.
