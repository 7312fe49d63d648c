# unlisted-39: an export showed a difference that was not there

**Found by** the model that listed the known bugs of 0.4.0.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A pruning | A payment was read as a row, and then again in its day's sums | The sums are read before and after the rows. If they differ, the export is `unavailable` | `TestAnExportCountsNoPaymentTwiceThatIsPrunedUnderIt` |
| A lock | A wallet with no chain server is allowed to be behind, but may then lack a splice that has locked | The export is `unavailable` if such a splice changes the wallet | `TestAnExportShowsNoDifferenceForALockThatTheWalletHasYetToRead` |

Some rows have been sent by then, so the node cannot begin again by itself. **Cost.** One more read of each shard.

## A clock that is behind

While a clock was behind the latest row's date, a payment that ended after the snapshot was counted in the export's rows. Dating rows after the latest would let one fast clock spoil all later dates, and refusing the export would let it stop them all.

So a row that is booked at such a time gets a second date, one nanosecond past the latest (`Feed.stamped`). Only the export's snapshot reads it. **Cost.** About 10 bytes in each such row, from format 8 on. **Test.** `TestAnExportCountsNoLaterPaymentWhileTheClockIsBehind`.

## A merge

An export that met a merge ended as `unavailable`. Each row must be judged by the snapshot of the shard that had it, and the merged shard's pages had the rows of two. Only a shard can tell the slot of an old alias,
so the request now names the slots that it wants (`Feed.RowsOfSlots`). A read of the source's sums waits for the merge to end.

**Cost.** That export reads the merged shard twice. It needs format 8. **Test.** `TestAMergeDuringAnExportChangesNoRow`.
