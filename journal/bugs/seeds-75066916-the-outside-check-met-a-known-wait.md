# seeds-75066916: a survivor that was down for a second vouched for nobody

**Found by** the outside check, on seed 75066916.

**How it showed.** The run stopped with "at 206.8 s, had waited 1m0s for two machines to go on without a sidelined one". Machines 1, 2 and 3 held the groups.

| Time | What happened |
| --- | --- |
| 119.2 s | Machine 2 is killed and stays dead. The others sideline it |
| 133.7 s | Machine 3 restarts, and the hub goes on |
| 136.5 s | Machines 1 and 3 are killed. They start on their own disks, and are ready at 142.7 s |
| 145.6 s | Both are killed again. Machine 1 starts on an empty disk, and machine 3 on its own |
| 146.9 s | They link. Every 10 s from then on, both log that their groups wait "until machines [2] answer" |

**Cause.** Machine 3 had restarted, so it vouched for nobody, and machine 1's disk was blank. `dispensable` then does not do without the sidelined machine, since the lost disk may have been the only one of the two to know of an override.
That rule came with the fix of [replicas-6](replicas-6-an-old-sideline-outlives-an-override.md), and 0.4.0 went on here.

**A wrong guess.** We first took this for [trails-4](trails-3-more-ways-to-lose-the-mark.md), which no rule can end, and meant to change the check. But that proof needs a survivor that was out of touch for as long as an override takes.
This one was down for about a second. It had only forgotten that.

**Fix** (`core/touch.go`, `lastword/touch.go`). While a machine is sidelined, each group notes in the last word when it was last in touch. The next process takes that over if its disk is intact.
For what is left of the 8 s it can then join without the sidelined machine, and once in Raft it vouches for the bad disk as usual. Such a restart now counts as a freeze of the same length does.

The age is the greater of those by the date and by the host's uptime. A process that has not joined never renews the note, so a series of restarts cannot stretch it. A replica that doubts its sideline takes the note back.
No packet or stored format changed. The note grows past its first page, which is all that 0.4.0 reads.

**Tests.** `TestASurvivorThatRestartsQuicklyStillVouches` failed before. `TestALastWordOutlivesNoOverride` plays replicas-6 on hosts that keep the note. `TestAQuickRestartVouchesOnlyOnItsOwnDiskAndHost` and
`TestATouchGoesOnlyToAnHeirAndAgesByBothClocks` have the other limits. The check's faults and times are unchanged.

**Cost.** 64 KiB of shared memory, and while a machine is sidelined at most one write to it for each group and tick.

**What remains.** A survivor whose host has restarted, or that was down or alone for 8 s, still waits (trails-4). The check keeps a survivor down for up to 5 s, so it fails if the two machines then take 3 s to start and link.
If within the 8 s the survivor also served from another host, and that disk is lost with its partner's, the pair goes on without those records. That is two lost disks, and a frozen survivor has always done the same.
