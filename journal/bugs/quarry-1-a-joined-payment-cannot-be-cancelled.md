# quarry-1 and scroll-7: a payment that had joined a splice could not be cancelled

Found by two models that tested this round's fixes, on the real programs.

**How it showed.** `CancelSplice` said `not_found` of a key that `ListSplices` showed as `queued`.

**Cause.** The search for a key left the riders out.

**Fix.** A rider is taken out of a request that is in no settlement, and paid by a new channel. In a settlement its key stands for the whole request, which is cancelled, or is a `conflict` once signed.

**Test.** `TestAPaymentThatHasJoinedASpliceCanBeCancelledUntilThatIsSigned`.

**Cost.** None.
