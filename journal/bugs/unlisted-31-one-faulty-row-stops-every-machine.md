# unlisted-31: one row that cannot be decoded stopped every machine in turn

**Known** in 0.4.0, from reading. No known input makes such a row.

**Cause.** `codec.Stored` panicked, which ended the process with all its groups. The next leader has the same rows, and was given the same call.

**Fix** (`core/unreadable.go`). In a cluster that panic, and no other, now ends only the App that met it. Nothing that its Step wrote or sent takes effect. The replica leaves the lead to the others for 5 s, and the group counts as blocked while it has none.
A single machine stops with the cause, as for any corrupt record, and so no longer takes down an app that embeds it.

**Test.** `TestARowThatCannotBeDecodedStopsNoOtherGroup` meets the row with curve work under way. It panicked before.

**Cost.** One deferred call for each Step. Peers' messages that the Step had yet to read stay counted as unread input until the process restarts.

**Wrong guess.** We had held that the Step could not be cut off, since it shares a batch of signatures with other groups'. Its queued jobs only write to memory that is dropped with it.

**A first try at the rest.** The group itself still stopped for as long as it had to read that row. We built a shard that fails only the call which meets the row, and gave an evicted channel a faulty one.
The call had by then taken the peer out of the index of evicted ones, and that half of its work was stored. The next call was told that there is no such channel, so nothing would have watched it again.
Even a read can write, as when it finds an invoice expired.

## Only the reader is refused

**Found by** the model that reviewed the known bugs of 0.6.0. Steps could by then be [abandoned whole](../containing-panics.md), which stores no half of any work. But this one panic was still sent past the quarantine, and stopped a lone hub at once.

**Fix** (`core/abandon.go`). It is a panic like any other. The group restarts on the same machine, and refuses the call, peer or mail that reads the row.

**Test.** `TestOnlyTheCallThatMeetsAFaultIsRefused`, on one machine and on three. It replaces the expected failure, whose rig had neither a replica nor a quarantine.

**Cost.** A lone node now stops after 13 panics and not one, if no refusal helps.

**What is left.** A row that the group reads as it starts, or for a block, has no source to refuse. That group still stops, since it would otherwise sign beside a channel that it cannot watch.
