# override-6: a second override loses the entry of a collected forward

Open. The payee's shard books a forward of a lost channel as a `gain` when it collects. A second override to the same backup loses that entry. The payer's shard
has had its answer, so it does not repeat the forward, and the export is short by the incoming amount. The hub has the money. No cure has been tried.

See `TestOpenBugASecondOverrideLosesTheEntryOfACollectedForward`.
