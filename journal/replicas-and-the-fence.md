# More replicas, the fence, and zones

## The problem

With three replicas, [no rule](one-down-another-restarts.md) lets every restart go on beside a dead machine. And a hub at one site loses its channels with that site.

## The restart rule for four to six

If one disk may be stale without knowing it, the replicas that report at a restart must share two members with every majority. That is 3 of 4, 4 of 5 and 4 of 6.
The design's model had shown that counting alone loses a committed entry, because a silent leader can still hold an acknowledgement that the disk has forgotten. `core/fence.go` has the five rules that close this gap.

The model had fixed members and one bad disk. These cases were left to reasoning and tests:

| Case | Choice | Why |
| --- | --- | --- |
| Joint membership | The count is met in both sets | A change takes effect when it is committed. So the old set alone may have committed the last entry, and the new set alone may commit the next |
| Several disks that are known to be bad | They go on behind a fence, if the sound ones are a majority | The design had two always wait. A zone of two machines could then not be rebuilt at once without a forced recovery |
| An empty disk that is fenced | It counts as empty until it has entries or has joined | It used to count as empty until it had a term, which the fence gives it |
| Sidelining and the last word | Only in groups of three | With four or six, a restart needs no more machines than an election. A group does not grow while a member is sidelined |
| Forced recovery while the fence can succeed | It waits for the fence | Otherwise every channel would be doubted for nothing |

Each rule was removed in turn. The adversary draws every packet and flush, resizes the group and rolls disks back. It caught only the last break, in 1 game of 100, so each rule has a directed test.

| Break | A directed test that fails |
| --- | --- |
| 1. Fence without waiting for all | `TestARestartThatEveryMemberAnswersCostsNoElection` |
| 2. One report fewer | `TestARestartNeedsTwoReportsFromEveryMajority` |
| 2. Count only the old voters, or only the new | `TestAJointMembershipNeedsEnoughReportsFromBothSets` |
| 2. Count several bad disks | `TestSeveralBadDisksWaitUnlessTheSoundOnesAreAMajority` |
| 3. Report without taking the term | `TestAForgottenAcknowledgementCommitsNothingAfterTheFence` |
| 3. Report before the flush, keep the vote, or fence only joined members | `TestAMemberFlushesTheFenceAndSpendsItsVoteBeforeItReports` |
| 4. Copy the best log of the first round | `TestWhatIsCommittedBetweenTheTwoRoundsIsCopied` |
| 4. Fence at T, or join with a free vote | `TestAForgottenVoteIsNotCastAgain` |
| 5. Grant a pre-vote from any term | `TestAForgottenVoteIsNotCastAgain` |

The test of the first round's log passed at first, with the rule removed. Its disk was empty, so it copied a log anyway and got the newer entry by chance.

`go test ./internal/cluster/replica/core -run WideGroupsLoseNothing -seeds 300` runs five kinds of storm with four to six voters. All 1,500 runs passed, with 23,700 fences, 4,444 rollbacks and 3,465 wipes.
After the two changes to elections below, 150 runs and 1,000 of the adversary's games were repeated, and passed.

**The adversary found an older gap, with three voters,** in 2 games of 1,500. A candidate asked for votes before its own term was flushed, and lost power. Its voter's disk then went back, so nobody knew the term,
and the voter voted in it again. Neither game had lost an entry by then. A request for a vote now waits for the flush, which adds one flush to an election. A third report was the judge's mistake:
a candidate's forgotten vote for itself is counted only by the process that died.

Three replicas send and store the same bytes as before. `BenchmarkRecord` with 32 groups makes 20 allocations a record before and after. Over six pairs on a busy host, its median CPU was 127 us (120 to 136) before and 128 us (121 to 136) after.

## Placing replicas

A group's first members are not stored, so every machine must compute the same ones for ever. Founding with the operator's count and zones would have made those fixed settings too.
Instead every group begins with three, and the adviser's ordinary moves do the rest. That took 10 s for 49 groups on six machines. The price is that a new or restored hub lacks the zones' protection until it has settled.

The first rule for moves was that none may make a zone's excess worse. With machines in zones of three and two, a group that began as 2+1 then grew to 3+2 and stuck. A group now grows only into a layout with no majority.

## Losing a zone

`workloads/zones.toml` destroys the settling zone, and later restarts two survivors in turn. Raft recovered in about a second from the start, but peers were slower. Each row is one run on three cores of a very busy host, and adds to the row above.
No payment failed in any, and every audit was exact.

| Change | Slowest payment at the zone's loss | At a later restart |
| --- | --- | --- |
| None | 4.9 s | 26.7 s |
| Heirs in the leader's zone come last | 2.0 s | 17.4 s |
| So do machines that are long silent | 2.0 s | 28.1 s |
| A peer dials a machine again if it is sent there after a refusal, and keeps the last heirs last | 1.6 s | 13.5 s |
| A replica that grants a pre-vote gives the rival a moment | 2.2 s | 9.0 s |

The third row was a wrong guess at the cause. Peers had tried every live machine during the election, and then spent 3 s on each dead one. The last row's cause was split votes:
with four of six running, two candidates always both fail. That happened in 16 of 60 simulated restarts, and now in none. The payments that still take 9 s were not traced.

## From one machine to three

Growing from one voter through two was rejected. A sole voter on an old disk asks nobody, and would run as a second hub. Instead the lone machine becomes the first of three founders, and the ordinary restart rule copies its log.
That costs one restart. A lone hub doubts its disk at every start and a cluster does not, so the change counts as a forced recovery. Otherwise it would make a silently stale disk trusted.
