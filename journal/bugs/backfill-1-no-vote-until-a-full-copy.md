# backfill-1: a machine that was away had no vote until it had copied all the history

**Known** since [backfills](../backfilling-history.md) were built. Narrowed.

**How it showed.** After 16 MiB of a group's log, a returning machine copied that group's whole penalty history before it voted. For those hours the loss of either other machine stopped the group.

**Cause.** Only an empty replica could defer the history, since any other would give up a copy.

**Fix** (`core/backfill.go`). It gives that copy up if the leader says that every other member is complete and in step, which is also the condition for a repair. Two full copies are left in a group of three.
If both were then lost, this replica would have the current rows without the old history. Before, it had the old history with stale rows, which is a backup, and closes every channel.

A replica that is still backfilling does not defer again. Behind a [narrow link](surge-2-full-links-between-machines.md) it could otherwise start over for ever, and never have any history.

**Wrong first.** A machine that has just started hears the leader only after its copy has begun, so that copy must start again. We had it go back to the restart rule for that, which forgets the leader. It then began the same copy again, without end.

**Tests.** `TestAReplicaThatWasAwayVotesBeforeItHasTheHistory`, `TestAReplicaThatWasAwayKeepsItsHistoryUnlessAllOthersHaveIt`, `TestAReplicaThatFallsBehindDuringABackfillCopiesAllAtOnce` and the storm `TestNoHistoryIsLostWithAReplicaThatWasAway`.

**Cost.** While it backfills, that machine punishes no cheat of the group's from its own disk. It could before, as far as its stale rows went.

**What is left.** All the history still crosses the network. Its keys are ordered by channel and not by time, so to fetch only what is new would need digests of ranges at both ends. That was not built (`TestOpenBugAReplicaThatWasAwayFetchesTheHistoryThatItHad`).
