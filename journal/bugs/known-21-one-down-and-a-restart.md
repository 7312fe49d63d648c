# known-21: one machine down and a second that restarts or dies stops the hub

**Found by** the model that wrote the sideline, as a limit. The model that tested the operator's tools reproduced it.

**How it showed.** One host fell silent, and another machine restarted 3 s later. The hub waited for an override.

**Cause.** A restarted machine cannot tell whether its disk is old, so it needs both others, unless one was sidelined beforehand.

**Narrowed.** A machine that is asked to stop says so, and its groups then sideline a silent member after 1 s and not 10. It waits for that, within the 3 s of its handover. So a planned restart no longer
stops the hub. A machine that cannot hear is sidelined too ([raft-10](raft-10-a-deaf-machine-is-recalled.md)), and one without a chain server reports ([operator-2](operator-2-one-warming-server-stops-the-hub.md)).

**Test.** `TestAMachineThatIsAboutToStopHasASilentOneSidelined`.

## A second reading

[No rule gives both](../one-down-another-restarts.md#no-rule-gives-both) has the returning machine remember only what its disk does. That holds of a host that has rebooted. It does not hold of a process that
crashes on a host that stays up, which is the case that was reproduced, and a likely one: a failover doubles the survivors' load.

**Fix for that case** (`replica/lastword`, `core/intact.go`). A machine writes each flush's position, and the groups whose Raft it is in, to a page of shared memory. The next process compares its disk with that. If nothing is missing,
and one running member says that it has heard no life of this machine since that one, it goes on without a third that has been gone for 10 s. Any doubt leaves the old rule in force.

**Tests.** `TestAProcessThatCrashesBesideASilentMachineGoesOn`, `TestAProcessThatCrashesWhileAnotherMachineIsGoneNeedsNoOperator` on the real programs, and the script, which now passes.
`TestNothingReleasedIsLostWhileProcessesCrash` passed 400 seeds, with 958 such starts among 1,558 rollbacks and 892 returns to an earlier host. Each check was taken out alone:

| Without | Seeds that fail, of 60 | `TestALastWordVouchesForNoOldDisk` |
| --- | --- | --- |
| The log's position | 7 | Fails |
| The other member's word on lives | 10 | Fails |
| The group's being in Raft | 1 | Fails |
| The life's number on the disk | 0 | Fails |
| An unchanged membership | 0 | Passes. The check stays, since the argument uses it |

**Wrong first.** The simulator's crash closed the Core, which told the page that it had left every group. So the first 200 seeds passed without one such start, and only the directed test showed that.

**Cost.** A write to memory for each flush, a record for each join, and a file of 4 kB in `/dev/shm`. Only Linux has it. The test of a node's whole life killed two processes to make the hub wait; it now also removes the page, as a reboot does.

The model that tested this fix found five gaps, and the rule about lives has been replaced: see [quorum-1](quorum-1-any-start-wipes-the-last-word.md).

## Given up

A *host* that restarts within 10 s of another's silence, a power cut of all three after which one stays dead, and a second loss beside a sidelined machine. For those the argument stands: in each, the two that meet
cannot tell their scene from one in which the third has confirmed records that both lack. Two processes that crash together also wait, since neither has heard the other's last life, and so does one that crashes during a move.
`TestOpenBugTwoIntactDisksWaitForAThirdMachine` shows the first three. Three ways round were weighed:

| Way | Why not |
| --- | --- |
| Sideline after 2 s | It passes the script and mends nothing. For each second taken from "C is lost, and B restarts", one is added to "C is cut off for a while, and B is lost". Both need one lasting fault and one passing one |
| Trust a disk whose files have the same inodes | A snapshot of the volume keeps them |
| A vouches for B if it heard B until B's connection closed | B also closes a connection that it has given up on, and may then commit with C. Telling the two apart by the time rests safety on clocks |

A second model tried to refute this in two ways, and neither holds. That A has led all along proves nothing, since B and C may have had a later term that B's disk has lost.
Writing the last word to another disk at a shutdown does nothing for a power cut or a panic, and a stop in good order already has the silent machine sidelined.

**In 0.6.0** mainnet's `init --hub` refuses a layout of three replicas unless `--replicas 3` asks for it. The waits of known-21, trails-4 and trails-5 remain for those who ask.
