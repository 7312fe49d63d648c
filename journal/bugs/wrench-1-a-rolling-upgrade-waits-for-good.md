# wrench-1: a rolling upgrade waits for a move that nobody will make

**Found by** the model that tested the operator's tools, on the real programs, before the release.

**How it showed.** In an upgrade from 0.6.0 that began with the last machine, `cluster status --wait` said for good that the groups were not spread evenly.

**Cause.** Each machine asked its own planner whether anything should move, but only the adviser acts. The planner of 0.6.0 leaves a stray lead where it is.

**Fix.** While the adviser runs another release, a machine waits for no handover between machines whose leads differ by two or fewer. A machine that has just restarted still gets nearly all of its share first.

**Test.** `TestAMachineWaitsForNoMoveThatAnAdviserOfAnotherReleaseMayNotMake`, and the tester's script.

**Cost.** None.
