# fuller-1: a node that restarts during its restore never looks in the mempool

**Found by** the model that attacked the fixes of restores. A hub was restored from its seed, and restarted while it read old blocks. A client retried an opening whose lost funding was in the mempool, and its push was given twice.

**Cause.** The need for the search was only in memory. A start began one in a halt, after an override, or in the first run from a seed. So a restart lost it, as one just after `recover` did too.

**Fix** (`wallet/lostspends.go`). The wallet stores that a search is owed, until the one at the tip has been answered.

**Test.** `TestARestoreThatRestartsBeforeItsSearchEndsStillLooksInTheMempool`. Its first version passed without the fix. It now uses a lone hub, since a cluster's override begins a search at every start.

**Cost.** One field of format 8. To search at every start of a restored node would have needed none, but would delay each of a phone's runs for good.
