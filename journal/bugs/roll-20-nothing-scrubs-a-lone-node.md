# roll-20: nothing scrubbed a lone node

**Found by** the model that reviewed the known bugs of 0.6.0, by reading.

**How it showed.** Only a penalty reads the old history. So damage there first showed when a peer had cheated, and it then stopped the node.

**Cause.** The scrubber was built for repairs, and a lone node has nothing to repair from. But while it runs it can still close its channels, which makes those rows needless.

**Fix** (`replica/scrub.go`). Every node scrubs its tables. A lone one logs the damage, counts it, and lists the groups as damaged, so both alerts fire. It goes on serving.

Each pass also reads pebble's manifest (`store/manifest.go`). Pebble's reader gives the same error for damage and for a record that is being appended, so the same record must fail twice running. That damage is only reported, since pebble offers no way to write a new manifest while it runs.

**Tests.** `TestASingleMachineReportsDamageBeforeItNeedsTheRow`, `TestADamagedManifestIsReportedBeforeTheNextStart` and `TestAManifestThatIsBeingAppendedToIsNotDamaged`.

**Cost.** Reads of 1 MiB a second during a pass. A pass begins only after 10 minutes, so a phone that is woken for a payment reads nothing.

**What is left.** The log is not scrubbed, since a machine that writes replaces its segments within minutes. A phone that never runs for 10 minutes is not checked. A compaction that meets the damage stops the node, as before.
