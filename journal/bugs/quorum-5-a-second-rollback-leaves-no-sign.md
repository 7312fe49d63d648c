# quorum-5: a second rollback, to a later snapshot, leaves no sign

**Found by** the model that tested the fix of [known-21](known-21-one-down-and-a-restart.md).

**How it showed.** All three volumes went back to Monday's snapshot, and then to Tuesday's. No machine warned the second time. The hub published a revoked commitment, and lost 999,530 sat.

**Cause.** A disk counted as gone back only if its log was shorter than the page said. The run on Monday's disk had lowered that position, and Tuesday's log lay past it, on another branch.

**Fix** (`lastword.Read`). Where there is a page, any disk with a log counts as gone back unless it has the page's lineage and all of its position. That also covers a snapshot that follows an empty disk,
and one from before the upgrade. A start writes its new segment to the page at once, so that two branches cannot share a lineage. The change only adds doubt, and so lets no replica into Raft sooner.

**Tests.** `TestEveryDiskButTheLastHasGoneBack`, whose five cases failed before, and a second rollback added to `TestAGroupDoubtsItsRecordsIfItsHostsRememberMore`. The script and its control hold.

**Cost.** A disk that ran on another host, and returns to one that stayed up, counts as a copy. If two do so at once, the hub is as wary as after an override. A rollback with a reboot is still [known-6](known-6-records-dropped-unsaid.md).
