# sounder-2: a tower whose `store` was restored as its manual says did not start

**Found by** the model that tested the fix of [grit-2](grit-2-a-flipped-bit-makes-a-tower-forget.md), which caused it. It was never released.

**How it showed.** The tower exited, since its store was behind its receipts.

**Cause.** The receipts lie beside `store`, so they outlast a restore of it.

**Fix.** A receipt also has the imprint of the store's label. A store that is behind and has another imprint was put there by somebody, so the tower starts with a warning. One that is gone, or has lost writes where it lay, is still refused.

**Test.** `TestATowerStartsOnARestoredStoreAndSaysSo`.

**Cost.** A store whose log is damaged in the same stop in which it is copied gets only that warning.
