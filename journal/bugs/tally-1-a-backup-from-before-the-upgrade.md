# tally-1: a cluster restored from a backup made before the upgrade publishes a revoked commitment

**Found** by the model that checked a record against the promises. Three machines of 5e3de31 were backed up and upgraded, and the backups were later put back. A force-close published at once, and the phone took 999,530 sat.

**Cause.** A directory with no stored imprint counted as the machine's own, and no earlier release stored one. That was a hole in the narrowing of [known-6](known-6-records-dropped-unsaid.md).

**Fix** (`replica/imprint.go`). One that has a log and no imprint counts as a copy, as an upgrade already does on a node of one machine.

**Test.** The last step of `TestAGroupDoubtsItsRecordsIfMostOfItsDisksAreCopies`, which fails without the fix.

**Cost.** At first every upgrade of a cluster began a new era. That was [probe-4](probe-4-an-upgrade-counts-as-an-override.md), whose fix spares a directory that is provably no copy.

**A wrong guess.** That the files' times cannot tell a copy which keeps no dates. Their times of birth can.
