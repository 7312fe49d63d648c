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
agree". `TestAdditionsAtOnceGetDifferentNumbers` caught it on a loaded host. That still let two additions collide at machines that could not
reach each other. The greater address won a merge, so the third machine could agree with one and then with the other.
`TestMachinesThatCannotReachEachOtherGiveDifferentNumbers` showed it in one run of ten. A first-come vote would have needed ballots, changing
majorities and a rule for wiped disks, all of which a group's log has. So numbers now come from the control group, and only the list is passed round.
The way out of two lost machines reuses old numbers, and still needs no quorum.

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
| The crew is not stored | 32 | `TestAFollowersReplicaMovesWithoutABreak` |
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

**A later sweep failed in 1 seed of 1,000.** A machine gave up its seat, erased its copy and was asked back, all in one term. An acknowledgement from
its first time in the group then arrived 3 s late, and the leader promoted it with nothing on its disk. No record was lost, but one wiped disk later the group waited
for the operator. A learner's packets now count only if they bear the current crew (`TestAcknowledgementsFromAnEarlierReplicaPromoteNobody`).

## Telling peers

A list in `init` would never reach a merchant that stays connected while the other machines are replaced, so it is a message, sent again at each change.
The phone stores it apart from its user's addresses, which a wallet deletes and gives again whenever it sleeps.
`TestPaymentsFlowWhileTheMachinesChange` used to hand the phones each new address. Now it does not, and ends by removing the last founder and killing
both phones. Its load is light: two payers, and 566 payments across adding, draining, replacing and restarting, the slowest in 1.0 s.

## A hot machine, and a full one

`one-hot-machine.toml` sends 3,000 payments a second to one merchant. Its machine handed over two of its three other shards within 20 s, and stopped
with 2.6 MiB of records a second against 1.3 and 1.7. No payment failed. The run missed its p99, at 1,112 ms, on a host so busy that the hub waited three times as long
as it ran. With two busy merchants on different machines, at 2.3, 2.3 and 1.4, nothing moved.

That relief took no notice of descriptors, and could have filled the other machines. Each now reports its connections, and a shard is taken to bring the average.
Two leaks in the reserve were closed: a relay's second socket was not bounded, and the store could open 1,000 files of the 1,024.

We ran the failover that does not fit at a small size: 1,900 peers, with 1,024 files a process, so 768 connections a machine. The two survivors filled,
logged it, and kept serving. The other peers were refused for as long as the machine was away, and were all back within 15 s of its return. The audit passed.

## Not done

A machine's groups are spread over its workers by the founding formula, which is less even after moves. A full machine takes whoever comes first, so a
merchant can be shut out by idle phones. [Silent machines](silent-machines.md) have their own entry.
