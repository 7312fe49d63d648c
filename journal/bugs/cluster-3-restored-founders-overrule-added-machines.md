# cluster-3: founders that are restored from backups overrule the machines added since

**Found by** the model that fixed the cluster, from a lead in [known-6](known-6-records-dropped-unsaid.md).

**How it showed.** On the real programs, three founders were backed up, three machines were added, and 60 invoices were made. The founders were then restored while the others ran.
They warned and went on from the backups. All three added machines gave up replicas and stopped as overruled, 54 invoices were `not_found`, and a shard had no leader. Every record was still on a running machine.

**Cause.** Each founder asked the membership on its old disk, which was the three of them. They began a new era within 0.2 s, before the added machines were heard.

**Fix** (`hesitation` in `core/restart.go`). A replica that would begin an era for doubtful disks first listens for 3 s. An added machine that leads, campaigns or polls stamps its packets with the newer membership,
and the founders then ask that one. The group copies from its added machines, or waits for the operator if two of its disks are old. An override then takes the best log.

The change only delays a join, and every condition for one stands. So it can elect no leader that the old rule could not.

**Test.** `TestRestoredFoundersDoNotOverruleMachinesThatWereAddedSince`, whose three cases failed before. In the scene above no machine now stops, and after the overrides all 60 invoices are there.

**Cost.** A group whose disks are mostly copies starts 3 s later.

**Left, as part of known-6.** A group that only founders held has no other copy: with one added machine, 18 of 60 invoices were still lost, with a warning. An added machine that is stopped or out of reach during the 3 s is overruled as before,
and keeps its records. The founders' disks do not know that it exists, so they cannot wait for it.

## Since then

The [freshness mark](../freshness-mark.md) outlasts a reboot, and has replaced the notes in shared memory about added and drained machines. Its entry has the tests, and what is left.
