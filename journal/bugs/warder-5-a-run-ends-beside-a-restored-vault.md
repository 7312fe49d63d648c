# warder-5: a run ended in order, and left a restored vault with the old state

Found by the model that tested the restores of the vault and the tower. A vault was restored from its backup beside a sealed phone, which was stopped 10 s later. A new phone could then only close, with 500,000 sat for a true 700,000.

**Cause.** The end of a run rested on the vault's last answer, which could be 30 s old.

**Fix.** Each wait, and `Close`, needs an answer that comes after it has begun. Watching for the end of the connection would save that call, but a dump that is restored under a front ends none.

**Test.** `TestARunDoesNotEndOnTheWordOfAVaultThatHasBeenRestoredSince`.

**Cost.** One round trip to the vault in a wait that has nothing to write. `Close` of a sealed phone waits up to 5 s for a vault that is silent.
