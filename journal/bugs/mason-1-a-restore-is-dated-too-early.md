# mason-1: a restore was redated to before it happened

**Found by** the model that attacked the fix of usher-1. A phone was restored with a clock 10 minutes fast, and a server that lacked a block of 40 minutes before. Once both were right, it sent a paid invoice's payment again, and reported it as `failed`.

**Cause.** That fix took the next block that the node saw for one that was found after the restore. The clock only permitted the correction, and did not bound it.

**Fix.** The node stores the first reading of its clock that is behind the restore, and takes the later of that and the block's date. The result is too early only if both are wrong.

**Cost.** An invoice from before the node saw its clock put right stays refused, so its payee must write another.

**Test.** `TestAnOldBlockDoesNotRedateARestoreToBeforeItHappened`.
