# heirs-2: drained founders that are restored become a second hub

**Found by** the model that tested the fix of [cluster-3](cluster-3-restored-founders-overrule-added-machines.md), in two runs of two. Three founders were backed up, replaced by three added machines, drained and stopped.
They were restored and started 14 s later. They warned, began a new era, and answered `not_found` for 200 invoices that the live hub had.

**Cause,** by reading. The live machines stop dialling a drained one 10 s after it falls silent (`drainedPatience`), so the founders hear nobody in their 3 s.

**Open.** No fix has been tried, and it has no test in the project yet. It is a case of [known-6](known-6-records-dropped-unsaid.md), in which all of a group's disks go back. The lead is to go on dialling drained addresses, which may by then be somebody else's.
