# ballot-3: reads use up the ballast

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested damaged and full disks in a cluster, on the real programs.

**How it showed.** On full disks, about 8,000 reads took the room that the ballast had freed. No machine could start after that.

**Cause.** `../shared/bugs-0.6/ballot/README.md` has the tester's account of it, and a lead for the fix.

**Test.** It has no expected failure, since its script needs to mount a file system.
