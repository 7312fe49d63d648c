# heirs-2: drained founders that are restored become a second hub

**Found by** the model that tested the fix of [cluster-3](cluster-3-restored-founders-overrule-added-machines.md), in two runs of two. Three founders were backed up, replaced by three added machines, drained and stopped.
They were restored and started 14 s later. They warned, began a new era, and answered `not_found` for 200 invoices that the live hub had.

**Cause.** The live machines stop dialling a drained one 10 s after it falls silent (`drainedPatience`), so the founders hear nobody in their 3 s.

**Tried.** Dialling drained machines for ever mends the scene: the founders then hear of the new membership, and pass calls on. It was not kept. The hub would knock for good at addresses that have new owners, more often than every 3 s,
and a founder that is restored at another address, or out of reach for those 3 s, would still go on alone.

**Narrowed** by a second model, which refuted that nothing remembers (`replica/retirement.go`). A machine that hears of its drain leaves a mark beside its last word. While that is there it refuses to start on a disk that has gone back,
and names the file to delete if the backups are all that is left. An empty disk starts. A founder's directory as `init` made it [does not](keels-3-drained-founders-start-as-new.md).

**Test.** `TestADrainedMachineDoesNotStartOnAnOldDiskWhileItsHostRemembers`, which fails without it. In the finder's script the three founders now exit, and the live hub has all 200 invoices.
The script counts any stopped machine as its bug, so it still says so. Its control passes.

**Not chosen.** Keeping the added machines' addresses in that memory, and dialling them. A contact that came after the 3 s would have the new era overrule the live hub, which is worse than a second one.

## Given up

The founders' hosts have rebooted, or the backups are started on others, or the founders were down before their heirs were added. One that was down only for its drain [now waits](keels-3-drained-founders-start-as-new.md#a-founder-that-was-down).
That is the case of [known-6](known-6-records-dropped-unsaid.md) in which all of a group's disks go back: nothing on them says that other machines exist. The manual has a drained machine's directory destroyed.
`TestOpenBugDrainedFoundersThatAreRestoredBecomeASecondHub`.

## Since then

The [freshness mark](../freshness-mark.md) outlasts a reboot, and has replaced the notes in shared memory about added and drained machines. Its entry has the tests, and what is left.
