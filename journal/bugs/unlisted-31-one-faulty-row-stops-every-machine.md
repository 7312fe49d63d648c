# unlisted-31: one row that cannot be decoded stopped every machine in turn

**Known** in 0.4.0, from reading. No known input makes such a row.

**Cause.** `codec.Stored` panicked, which ended the process with all its groups. The next leader has the same rows, and was given the same call.

**Fix** (`core/unreadable.go`). In a cluster that panic, and no other, now ends only the App that met it. Nothing that its Step wrote or sent takes effect. The replica leaves the lead to the others for 5 s, and the group counts as blocked while it has none.
A single machine stops with the cause, as for any corrupt record, and so no longer takes down an app that embeds it.

**Test.** `TestARowThatCannotBeDecodedStopsNoOtherGroup` meets the row with curve work under way. It panicked before.

**Cost.** One deferred call for each Step. Peers' messages that the Step had yet to read stay counted as unread input until the process restarts.

**Wrong guess.** We had held that the Step could not be cut off, since it shares a batch of signatures with other groups'. Its queued jobs only write to memory that is dropped with it.

**The rest is given up.** The group itself stops for as long as it must read that row (`TestOpenBugARowThatCannotBeDecodedStopsItsGroup`). We built a shard that fails only the call which meets the row, and gave an evicted channel a faulty one.
The call had by then taken the peer out of the index of evicted ones, and that half of its work was stored. The next call was told that there is no such channel, so nothing would have watched it again.
Even a read can write, as when it finds an invoice expired. A stop that names its cause is the lesser harm.
