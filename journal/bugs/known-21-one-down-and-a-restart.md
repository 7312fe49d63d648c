# known-21: one machine down and a second that restarts or dies stops the hub

**Found by** the model that wrote the sideline, as a limit. The model that tested the operator's tools reproduced it.

**How it showed.** One host fell silent, and another machine restarted 3 s later. The hub waited for an override.

**Cause.** A restarted machine cannot tell whether its disk is old, so it needs both others, unless one was sidelined beforehand.

**Narrowed.** A machine that is asked to stop says so, and its groups then sideline a silent member after 1 s and not 10. It waits for that, within the 3 s of its handover. So a planned restart no longer
stops the hub. A machine that cannot hear is sidelined too ([raft-10](raft-10-a-deaf-machine-is-recalled.md)), and one without a chain server reports ([operator-2](operator-2-one-warming-server-stops-the-hub.md)).

**Test.** `TestAMachineThatIsAboutToStopHasASilentOneSidelined`.

**Left, and why.** A crash within 10 s of another's silence, a power cut of all three after which one stays dead, and a second loss beside a sidelined machine.
[No rule gives both](../one-down-another-restarts.md#no-rule-gives-both) while one disk may be old. Three ways round that were weighed:

| Way | Why not |
| --- | --- |
| Sideline after 2 s | It passes the script and mends nothing. For each second taken from "C is lost, and B restarts", one is added to "C is cut off for a while, and B is lost". Both need one lasting fault and one passing one |
| Trust a disk whose files have the same inodes | A snapshot of the volume keeps them |
| A vouches for B if it heard B until B's connection closed | B also closes a connection that it has given up on, and may then commit with C. Telling the two apart by the time rests safety on clocks |
