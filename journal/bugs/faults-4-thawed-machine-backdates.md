# faults-4: a machine that thaws makes invoices that have already expired

**Found by** the model that tried to break the fixes of the cluster and of restores.

**How it showed.** After a freeze of 45 s it called its own clock wrong. It came with the fix of field-8.

**Cause.** Reports that had waited in the sockets passed for fresh, and agreed.

**Fix.** Only a report with a short round trip counts.

**Tests.** `TestReportsThatWaitedOutAFreezeOutvoteNoClock`.
