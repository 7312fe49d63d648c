# power-4: `init` does not flush the parents that it makes

**Found by** the model that tested power cuts and failing disks.

**How it showed.** A power cut took a whole node, seed included.

**Cause.** `MkdirAll` made several folders, and one was flushed.

**Fix.** Every folder of a node is made by `store.MakeDurably`, which the store already used.

**Tests.** `TestMakingANodeFlushesEveryFolderThatItAddsTo`, which fails with `MkdirAll` put back, and the script `init_does_not_flush_new_parents.py`.
