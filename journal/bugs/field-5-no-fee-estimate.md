# field-5: a server with no fee estimate stays in use

**Found by** the model that replayed other projects' reports.

**How it showed.** A hub priced at 10 sat/vB in a market of 60 beside a fallback that knew. Another kept 5 in a market of 120, and could pay no phone.

**Cause.** Only the active server was asked, and its failure was logged at debug level.

**Fix.** In part. The fallbacks are asked, and the log warns when none has an estimate.

**Tests.** `TestAMissingEstimateComesFromAFallback`.

**Left.** With no server that has one the last rate stays, and `stale_estimate_stops_payments.py` still fails. Machines do not share estimates. The
mempool's minimum says nothing on the simulated chain, and an estimate from the blocks' own fees has not been tried.
