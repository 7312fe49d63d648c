# leads-7: a hub restored from a snapshot refunds a forward that its payee still holds

**Found** by the model that tried the leads: 300,000 sat were refunded within 5 s of the start, and then claimed by the payee. The model that tested the operator's tools showed the same for a parked forward (ops-1).

**Cause.** An offer that the disk had not signed was taken for one that nobody had signed.

**Fix** (`channel/wariness.go`, `shard/doubt.go`). While its channel is unsure, such an offer is stored with the channel as *doubted*: an unsigned one, a parked one, or one that was in the mail.
If the peer's numbers agree, it fails as retryable. If the channel closes first, its Closer gets it as an HTLC that is in none of the known commitments, and finds its preimage by its hash.
If the payee stays away, it is refunded 12 blocks after its expiry.

**Tests.** `TestARestoredHubRefundsNoForwardThatItMayHaveSigned`, `TestARestoredHubOffersNoForwardThatItMayHaveRefunded`, `TestADoubtedForwardEndsOnACurrentDisk`, `TestAQuickRestartLetsAParkedPaymentWaitNoLonger`.

**Cost.** The record of an unsigned offer has its amount, hash and expiry, which is 38 bytes more. Two tests held it to the origin alone, and now hold it to that:
`TestEachStepWritesOnlyWhatIsNew` and `TestOfAnUnsignedOfferOnlyWhomToAnswerIsStored`. After a restart of a hub of one machine, a doubted forward waits for as long as its payee sleeps.
For parked payments that would make every restart costly, so they are doubted only with a sign of a restore, or when their wait ended over a minute ago.

**Left.** An unsigned forward in a copy of format 5 has no hash, so it is not refunded early, but cannot be collected. The parts of a first payment belong to no channel yet, and are
refunded when their order's time is up. An offer in the mail is refused if its channel has been found closed before the letter arrives.

**Wrong guesses.** A forward that its payee's numbers had cleared was at first offered again. The same model showed the mirror image (ops-9): the lost state may have refunded it, and the hub then pays alone.
The first version passed every existing test and still refunded: a loaded unsigned HTLC had an expiry of zero, so the Closer gave it up at once.
