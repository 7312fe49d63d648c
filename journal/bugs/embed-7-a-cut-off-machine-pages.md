# embed-7: one machine that was cut off paged for blocked groups

Found by the model that tested embedding and monitoring.

**Cause.** `SplicedGroupsBlocked` took the worst machine's view, and one that is cut off knows no leader.

**Fix.** It fires if every machine lacks a leader, or if one finds more groups blocked than it lacks leaders for. The least of the old sum would have missed a leader that commits nothing, which only that leader reports.

**Test.** A case in `monitoring/alerts_test.yml`.
