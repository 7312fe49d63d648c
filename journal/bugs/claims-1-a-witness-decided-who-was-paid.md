# claims-1, suspects-11: a witness decided who had an HTLC's money

**Found by** the model that tested claims (claims-1), and the model that followed up its leads (suspects-11).

**How it showed.** A payer gave its HTLC-timeout transaction the witness of a claim. The hub kept the invoice `paid` and took the HTLC off the strangers' stake, so the theft could be repeated without end. The other way round, a payer added its signature to the hub's claim, and the hub booked a loss for money that it had.

**Cause.** `Closer.spent` asked only whether the witness had a preimage. A signature covers the transaction, and not the branch of the script.

**Fix.** `onchain/winner.go` decides by what is signed:

| Commitment | HTLC | Rule |
| --- | --- | --- |
| The peer's | With a second stage | Every branch needs our signature. The transaction that we signed for the peer pays a script beside the input, and our own pays a key |
| The peer's | Bonded | With a preimage it is our timeout only if it pays our wallet the amount less our own bid |
| Ours | Offered | With a preimage it is our timeout only if it pays our delayed script the amount less the prepaid fee |
| Ours | Received | The witness is sound: a claim needs our signature, and ours have a lock time that the timeout branch refuses |

The siblings are mended too. The index of stray commitments finds a second stage by its output, so a node that is restored from its seed finds a disguised timeout of its own. A selector is now read as the script reads it: any item that is not 32 bytes long makes a timeout, and any form of zero takes the owner's branch of a delayed output. Only a miner can use those forms, but with them a cheat's sweep passed for our penalty.

**Tests.** `TestNoOtherValidWitnessChangesWhoHasAnHTLC` is the invariant. See also `TestATimeoutThatShowsThePreimageIsATimeoutAtBothEnds`, and `TestAClaimThatPaysDustToOurScriptIsNotOurTimeout`, which guards against the report's own suggestion to go by the script alone.

**Wrong guess.** The first invariant asked both ends. An owner that signs a disguise itself still misreads it, which harms only that cheat.

**Cost.** None. After a restore, a disguised timeout that the lost state sent for a bonded HTLC, or in a channel that the disk lacks, still counts as the payee's claim. The node has that money, so it loses nothing. A spend that 0.4.0 has misread stays so, because the transaction is not stored.
