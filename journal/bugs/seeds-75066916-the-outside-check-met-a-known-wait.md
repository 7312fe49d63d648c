# seeds-75066916: the outside check met the wait of trails-4

**Found by** the outside check, on seed 75066916. It is no new bug of the node.

**How it showed.** The run stopped with "at 206.8 s, had waited 1m0s for two machines to go on without a sidelined one". Machines 1, 2 and 3 held the groups.

| Time | What happened |
| --- | --- |
| 119.2 s | Machine 2 is killed and stays dead. The others sideline it |
| 133.7 s | Machine 3 restarts, and the hub goes on |
| 136.5 s | Machines 1 and 3 are killed. They start on their own disks, and are ready at 142.7 s |
| 145.6 s | Both are killed again. Machine 1 starts on an empty disk, and machine 3 on its own |
| 146.9 s | They link. Every 10 s from then on, both log that their groups wait "until machines [2] answer" |

**Cause.** Machine 3 had restarted, so it vouched for nobody, and machine 1's disk was blank. `dispensable` then does not do without the sidelined machine, since the lost disk may have been the only one of the two to know of an override.
That rule came with 4c813e84, the fix of [replicas-6](replicas-6-an-old-sideline-outlives-an-override.md), and 0.4.0 went on here. The manual has the wait, and the known issues list it with [trails-4 and trails-5](trails-3-more-ways-to-lose-the-mark.md), which were given up.

That commit made `TestAGroupWithOneDeadGoesOnWhenAnotherRestarts` require the wait in this very scene, but left the outside check's `restartOthers` requiring the opposite. Its step with an old disk has the same fault.
The seed only orders those steps, so by the code every run on one host without zones fails in its third round. CI's run has one round, and never gets there.

**Ruled out.** The host's load was high, but the rule has no timer here, and neither machine was alone for 8 s. It is not known-21, since the sideline was in force and only one disk was bad.

**Fix.** None in the node, where going on would bring back replicas-6. The check has to follow the manual.
