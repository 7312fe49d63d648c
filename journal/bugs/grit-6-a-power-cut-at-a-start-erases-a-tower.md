# grit-6: a power cut at a start erased the tower, or stopped it for good

**Found by** the model that tested storage faults in 0.6.0.

**How it showed.** On a file system that may keep any unflushed names, a cut left a tower with an empty store, or with a marker for a manifest that was gone.

**Cause.** The tower lacked `orderedFS`, which is the node's fix for power-3, and pebble makes a new store where it finds no marker.

**Fix.** `store.Standalone` has `orderedFS`, and refuses a folder that has tables or logs and no marker. The embedded vault uses it too.

**Test.** `TestAPowerCutAnywhereInAStandalonesRunLosesNothing` cuts at every flush of a first start, a later one and an upgrade.

**Cost.** A few more flushes at a start.
