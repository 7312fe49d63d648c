# heirs-2: drained founders that are restored become a second hub

**Found by** the model that tested the fix of [cluster-3](cluster-3-restored-founders-overrule-added-machines.md), in two runs of two. Three founders were backed up, replaced by three added machines, drained and stopped.
They were restored and started 14 s later. They warned, began a new era, and answered `not_found` for 200 invoices that the live hub had.

**Cause.** The live machines stop dialling a drained one 10 s after it falls silent (`drainedPatience`), so the founders hear nobody in their 3 s.

**Tried.** Dialling drained machines for ever mends the scene: the founders then hear of the new membership, and pass calls on. It was not kept. The hub would knock for good at addresses that have new owners, more often than every 3 s,
and a founder that is restored at another address, or out of reach for those 3 s, would still go on alone.

## Given up

It is the case of [known-6](known-6-records-dropped-unsaid.md) in which all of a group's disks go back: nothing on them says that other machines exist. The manual has a drained machine's directory destroyed.
`TestOpenBugDrainedFoundersThatAreRestoredBecomeASecondHub`.
