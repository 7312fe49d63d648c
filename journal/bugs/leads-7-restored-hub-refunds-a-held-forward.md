# leads-7: a hub restored from a snapshot refunds a forward that its payee still holds

**Found** by the model that tried the leads: 300,000 sat were refunded within 5 s of the start, and then claimed by the payee. The model that tested the operator's tools showed the same for a parked forward (ops-1).

**Cause.** An offer that the disk had not signed was taken for one that nobody had signed.

**Fix** (`channel/wariness.go`, `shard/doubt.go`). While its channel is unsure, such an offer is stored with the channel as *doubted*: an unsigned one, a parked one, or one that was in the mail.
If the peer's numbers agree, it fails as retryable. If the channel closes first, its Closer gets it as an HTLC that is in none of the known commitments, and finds its preimage by its hash.
If the payee stays away, it is refunded 12 blocks after its expiry.

**Tests.** `TestARestoredHubRefundsNoForwardThatItMayHaveSigned`, `TestARestoredHubOffersNoForwardThatItMayHaveRefunded`, `TestADoubtedForwardEndsOnACurrentDisk`.

**Cost.** The record of an unsigned offer has its amount, hash and expiry, which is 38 bytes more. Two tests held it to the origin alone, and now hold it to that:
`TestEachStepWritesOnlyWhatIsNew` and `TestOfAnUnsignedOfferOnlyWhomToAnswerIsStored`. After a restart of a hub of one machine, a doubted forward waits for as long as its payee sleeps.

**First payments** (`shard/doubtedparts.go`). Their parts belong to no channel, and the lost state may have opened one. They are kept apart, never passed on, and the shard looks for their preimages in whole blocks.
They fail as retryable once the payee has answered a question about its height without first naming an unknown channel, and no close of one has been found. A pong would not do: the link sends it, ahead of the shard's greeting.
Tests: `TestARestoredHubRefundsNoFirstPaymentThatItMayHavePassedOn` and its neighbours, which fail without the fix.

**Format 5** stored an unsigned forward without its hash. The incoming onion is peeled again for it: `TestACopyOfFormat5CollectsAForwardThatItHadNotSigned`.

**A first payment that comes to light late** (`shard/chainpreimages.go`). It was in the mail or not yet locked in, and its payee's claim was read before the order heard of it. A hub that sells channels, on one machine or after an override,
keeps every preimage that a claim in a block shows, for 2,016 blocks. That is one small record a claim in each shard. `TestARestoredHubCollectsAFirstPaymentWhosePayerIsBackAfterTheClaim` fails without it, on a copy, a snapshot and an override.

**Wrong guesses.** A forward that its payee's numbers had cleared was at first offered again. The same model showed the mirror image (ops-9): the lost state may have refunded it, and the hub then pays alone.
The first version passed every existing test and still refunded: a loaded unsigned HTLC had an expiry of zero, so the Closer gave it up at once.

## A payee that settled with the lost state

The payee settles off chain while the payer is away, and the hub's disk goes back. The preimage is on no disk of the hub's and never reaches the chain, so the hub refunded the payer.

This had been given up: a payee that answered from its invoices could be robbed of a preimage that was paid another way. That does not hold for [receipts](review-1-payments-over-a-signed-close.md#a-close-that-the-peer-holds-back),
which have only what this peer has paid on this channel, and has been given already.

**Fix** (`channel/paid.go`). A payee that sees old numbers adds its receipts since those numbers to `paid_htlcs`. The hub already took a preimage from that message. No message has changed.

**Found on the way.** A doubted offer that succeeded stayed in its channel's balance, so the hub's export did not reconcile. `bookPaid` takes it out.

**Tests.** `TestAPayeeGivesARestoredHubThePreimageThatItHasLost` fails without either change. `TestAPeerOnAnOldDiskIsToldOnlyThePreimagesThatItHasPaidFor` guards against the theft.

**Cost.** One read of up to 600 receipts on such a connection.

## Given up

The payee must help: `TestOpenBugARestoredHubPaysForAForwardWhosePayeeStaysAway`. So it is also if the payee is older or not spliced, or has closed and is 3 blocks deep before they meet,
or has had 600 other payments first, or a splice 100 blocks ago has pruned the receipt. Only the payee has the preimage, and it has been paid.
