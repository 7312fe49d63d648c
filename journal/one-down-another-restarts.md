# One machine down, and another restarts

## The problem

The [restart rule](restart-rule.md) has a starting replica wait for both others. With one machine dead, any restart therefore stopped the hub until an
operator acted, while deadlines ran. In one trial it had lost 1,005,666 sat after 132 blocks.

The rule is right as far as it goes: a record may be on only the absent disk and the doubtful one. But the group can rule that out beforehand.

## No rule gives both

Call the machines A, B and C, with C silent for a while. There are two things that one would like:

1. B restarts, and A and B go on without C.
2. A is lost and C returns, and B and C go on without A.

Suppose that both are allowed. A is cut off, and B and C commit records, by 2. Then C is cut off, and B returns to A with its disk from before those records.
All that A has seen is that B went away and came back, and B has forgotten the rest. They cannot tell this from 1, so they go on, and the records are lost. That took
one bad disk and some partitions, which the hub promises to survive.

So having 1 means giving up 2 for as long as C is written off. The work is in keeping that time short and rare.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Allow 2 after a long wait, by itself | It only delays the history above. Built as a break, with no wait, it gave two leaders in one term in 2 seeds of 400 |
| A lease: 1 only within a time T of the two last meeting, and 2 only after 2T | Safety would rest on clocks, across restarts and restored snapshots. A reboot longer than T waits as before |
| Make the absent one a learner in Raft, and a voter again once it has caught up | The first design. Catching up can take a whole snapshot, and 2 is lost for all that time. Raft also applies a change only once it is committed, so the absent machine's own late acknowledgement can commit it while the third lacks it |
| Keep three voters, and commit a crew that *sidelines* one: whoever has that entry in its log drops that machine's responses | Chosen. To Raft this is packet loss, so its own safety needs no new argument. A recall needs no catching up, since a voter that is behind is nothing new |

The reasoning that we began with, that "both hold every record, so either can vouch", had three gaps. Each is a row of the table below.

- The change has to bind from the moment that it is in a log, not from its commit.
- A machine can believe in a sideline that has ended, if it flushed the recall and never heard of the commit. A report now says so, and the poll then waits for all three.
- The sidelined machine must not campaign, though it may have the best log. It could win a term that only one of the others knows of.

## Keeping the price low

| Measure | Effect |
| --- | --- |
| A machine whose port refuses is sidelined after 1 s | This costs nothing. Its process has ended, so it needed both others before it could vote anyway |
| A silent one only after 10 s | Shorter pauses and partitions are as they were |
| Only if the third misses it too | One broken link sidelines nobody |
| It is recalled as soon as either hears it | Within 0.3 s in simulated time, however far behind it is |

What remains is a machine that is cut off or frozen for over 10 s, and a second that goes before the first is back. The group then waits for the second,
where it used to go on when the first returned. Starting an empty machine in the second's place is safe, and so ends the wait. So does an override.

Also left: a restart in the first 1 or 10 s, and a power cut of all three after which one stays dead. Nothing was agreed beforehand, so the hub waits, and
`spliced_groups_blocked` says so.

## Evidence

`go test ./internal/replica/core -run AreSidelined -seeds 4000` sidelines after a second's silence. It rolls disks back to before, during and after a sideline, moves seats in
a third of the seeds, and ambushes each change so that one machine misses it, a second forgets it, and the two are left alone. All seeds passed. They reached 10,284 sidelines,
7,571 restarts without the absent machine, 15,904 rollbacks, 5,551 wipes and 4,987 moves.

| Break | Seeds that fail, of 400 | A directed test that fails |
| --- | --- | --- |
| Any silent member is excused | 139 | `TestRestartWaitsForBothOthersOrTheOperator` |
| The sidelined machine's responses count | 19 | `TestASidelineIsCommittedOnlyByTheOtherTwo` |
| It may campaign | 4 | `TestASidelinedMachineDoesNotCampaign` |
| A recall that is not known to be committed is ignored | 3 | `TestAnOldSidelineExcusesNobody` |
| It stands in as soon as there is no leader | 2 | `TestASidelinedMachineCannotStandInUntilTheOperatorActs` |
| A sideline binds only once it is committed | 0 | `TestASidelineIsCommittedOnlyByTheOtherTwo` |
| Two that have both restarted do not listen for the third | 0 | `TestTwoDisksFromTheTimeOfASidelineWaitIfTheThirdKnowsBetter` |

The first ambush caught the ignored recall in none of 400 seeds: it cut the machine off when the news was already on its way. It now cuts its power too.

That stronger ambush found a stall in 3 seeds of 400. A leader committed its own departure from the group, and the news was lost. It then ignored the others, who needed its
vote because the sidelined machine's did not count. A machine that has left now answers with its crew.

With real processes at 200 payments a second, one machine was killed for good. The others were then rolled back, wiped and killed in turn, for 2 s each. All channels
converged within 3.4 s each time, all 24,940 payments succeeded, and the audit was exact.

## Older releases

The sideline is two spare bits of the crew's last byte, which an older release would refuse. Polls and reports say that their sender knows of it, and nobody is sidelined
while a member's do not.
