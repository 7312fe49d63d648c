# turner-1: a debt note hides the proof of a second restore

**Found by** the model that attacked the fix of joiner-1. A hub had recovered from one restore, and was rolled back again with no sign. A phone then showed a debt note and a later commitment, and the hub did not halt.

**Cause.** A channel gives one proof at most. The note came first and used it up, though a note halts nothing after an earlier proof.

**Fix.** A note that would halt nothing is no longer the channel's proof. If the second restore lost only a push, it still goes unnoticed (known-4).

**Test.** `TestANoteDoesNotHideTheProofOfASecondRestore`. Its first version failed with the fix too, probably because no payment had moved the channel on. **Cost.** None.
