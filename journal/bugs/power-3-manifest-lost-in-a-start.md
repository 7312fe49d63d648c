# power-3: a power cut in a start can lose the store's manifest

**Found by** the model that tested power cuts and failing disks.

**How it showed.** 9 of 40 outcomes of one cut did not start, on a file system that keeps names in no order.

**Cause.** Pebble makes a manifest, makes its marker and removes the old marker before one flush of the folder.

**Fix.** `orderedFS` flushes the folder before a marker is made or removed. Two smaller finds went with it: a failed flush of that folder breaks the
store where pebble would panic, and a failed read is not called corruption.

**Tests.** `TestAManifestsNameIsDurableBeforeItsMarkersChange`, `TestAFailedFlushInAStartIsAnErrorAndNoPanic`, `TestAFailedReadIsNotCalledCorruption`.

**Cost.** Two more flushes of a folder for each new manifest.
