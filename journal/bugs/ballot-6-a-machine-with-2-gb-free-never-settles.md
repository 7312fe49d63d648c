# ballot-6: a machine with 2 GB free never settles

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested damaged and full disks in a cluster, on the real programs.

**How it showed.** It never copied the history of forwards, so `cluster status --wait` did not end, and no message named the disk.

**Cause.** `../shared/bugs-0.6/ballot/README.md` has the tester's account of it, and a lead for the fix.

**Test.** It has no expected failure, since its script needs to mount a file system.
