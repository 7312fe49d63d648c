# arrival-8: a history from the seed counted money twice

Found by the model that tested a wallet's life.

**How it showed.** A splice-in was in no entry, and a splice-out was a second `close`.

**Cause.** The history dropped what looked like part of a splice, and took any sweep for a close.

**Fix.** The export's rows for both have entries. A new field of the wallet's row, `Spliced`, tells a splice from a sweep. See [one ledger](../one-ledger.md).

**Test.** `TestAHistoryFromTheSeedHasItsSplices`.

**A close that passed for a splice.** A cooperative close that paid the peer at a script, and that only a lost state knew of, was called a splice-out. Its input has the final sequence, which no splice may have, and that now tells them apart.
See `TestAHistoryFromTheSeedCallsNoCooperativeCloseASpliceOut`.

**What is left.** A wallet that 0.6.0 restored adds up, but still calls such a splice-out a close. Its row has nothing of the transaction's other outputs, so only reading those blocks again could rename it. Another restore from the seed does that.
