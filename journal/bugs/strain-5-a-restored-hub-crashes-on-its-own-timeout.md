# strain-5: a restored hub crashes at every start once its own timeout is mined

**Found by** the model that tested nodes under strain.

**How it showed.** The backup had a forward as waiting for a sleeping phone. The lost state had sent it, closed the channel and published the timeout. After the restore the phone told its preimage, and the timeout was mined all the same. The hub then panicked, and did so at each later start.

**Cause.** A doubted offer is in no commitment. `resolver.revise` looked it up there to take it back into the balance, and used the nil result. `resolver.owe` had the same look-up.

**Fix.** Both read the offer from the frozen snapshot, which has every offer. `unbookPaid` is now the exact reverse of `bookPaid`, so the export reconciles too. A hub that 0.4.0 left crashing starts again, because the crash stored nothing.

**Test.** `TestARestoredHubOutlivesItsOwnTimeoutOfADoubtedForward`.

**Cost.** None. A restored hub books this money as a `gain` and opens no channel to repay it, as before, because its lost state may have repaid it already.
