# arrival-8: a history from the seed counted money twice

Found by the model that tested a wallet's life.

**How it showed.** A splice-in was in no entry, and a splice-out was a second `close`.

**Cause.** The history dropped what looked like part of a splice, and took any sweep for a close.

**Fix.** The export's rows for both have entries. A new field of the wallet's row, `Spliced`, tells a splice from a sweep. See [one ledger](../one-ledger.md).

**Test.** `TestAHistoryFromTheSeedHasItsSplices`.

**Cost.** A wallet that 0.6.0 restored adds up, but still calls such a splice-out a close. A cooperative close that pays the peer at a script, and that only a lost state knew of, is called a splice-out.
