# tally-1: a cluster restored from a backup made before the upgrade publishes a revoked commitment

**Found** by the model that checked a record against the promises. Three machines of 5e3de31 were backed up and upgraded, and the backups were later put back. A force-close published at once, and the phone took 999,530 sat.

**Cause.** A directory with no stored imprint counted as the machine's own, and no earlier release stored one. That was a hole in the narrowing of [known-6](known-6-records-dropped-unsaid.md).

**Fix** (`replica/imprint.go`). One that has a log and no imprint counts as a copy, as an upgrade already does on a node of one machine.

**Test.** The last step of `TestAGroupDoubtsItsRecordsIfMostOfItsDisksAreCopies`, which fails without the fix.

**Cost.** The upgrade of a cluster begins a new era, once, with a warning. Each channel is wary until its peer has confirmed it, and a forward that was waiting fails as retryable once its payee is back.
If the payee stays away, the payer waits until 12 blocks after the expiry, and a force-close of its channel waits for 144 blocks. The model that probed the fix showed both (probe-4).
That is the price of the doubt itself: had the disk been a backup, a refund would be [leads-7](leads-7-restored-hub-refunds-a-held-forward.md).

**Not taken.** Going by the log's times, which would spare a plain upgrade. They tell `cp -a` and `rsync -a`, but not a copy that keeps no dates.
