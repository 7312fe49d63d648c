# roll-3: a survivor that lacked its old penalty history never served again

**Found by** the model that reviewed the known bugs of 0.6.0.

**How it showed.** Two disks were lost while the third machine was backfilling. It had every current row, but no override helped, and the status blamed a majority that was running.

**Cause.** Only a backfill ended a gap.

**Fix.** An override closes the gap if every other member has just reported that it is empty, or lacks the history too. A machine that is silent or only slow prevents that, so it needs no flag of its own. The status names the cause, and `SplicedPenaltyHistoryLost` fires afterwards.

The channels are not renewed by themselves. Until one is spliced, a cheat loses its balance and its second stages, and can keep an older HTLC that needs no second stage.

**Test.** `TestAnOverrideGoesOnWithoutAHistoryThatIsLost`.

**Cost.** A replica whose backfill has had a failure asks the others for reports until it ends.
