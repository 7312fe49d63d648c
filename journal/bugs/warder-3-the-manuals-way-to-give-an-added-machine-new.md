# warder-3: the manual's way to give an added machine new addresses stops every founder

**Found by** the model that tested the operator's tools, on the real programs.

**How it showed.** The manual says to put an added machine's new addresses in every machine's `cluster.machines`. A founder then refused to start: "was made for 3, not 4".

**Cause.** With no `cluster.founders` the whole list counted as founders, and only `cluster add` wrote that key.

**Fix** (`config/identity.go`). `init` writes the key, and so does a lone hub that becomes a cluster. Older settings get the count from the data directory.
That does not help a machine of 0.6.0 whose `data/` is empty, or that began alone, so the manual's step names the key too.

**Test.** `TestAFounderStartsOnceItsListHasAnAddedMachine`. **Cost.** None.
