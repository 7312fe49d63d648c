# joiner-3: a restored hub paid a late note, and also refunded its payer

**Found by** the model that attacked the second fix of [push-1](push-1-a-restored-hub-forgets-a-push.md), on real processes.

**How it showed.** A dishonest phone held its debt note back until the payer was refunded. The hub paid the note, and its export had no `loss` row.

**Cause.** The hub kept nothing of the forwards that it had failed after a restart, so it could not tell such a note from one whose payer the lost state had charged.

**Fix.** It keeps the last 32 for each payee, and books a `loss` for a note that matches one whose payer has signed for the refund. [joiner-1's file](joiner-1-holes-in-the-proof-by-a-debt-note.md) has the design and the first fix.

**Test.** `TestANoteThatComesAfterTheRefundIsBookedAsALoss` and `TestALateNoteIsNoLossIfTheLostStateHadCollected`.

**Cost.** One row is written for each such forward, from format 10 on.

**Two more cases** had no row. If the payer has yet to sign for its refund, its shard now keeps the debt and books it once that is signed. If the payer has closed by agreement since, the archive shows that no lost state collected there.
See `TestALateNoteIsALossWheneverItsPayerSignsForTheRefund`.

**What is left.** There is no row if the payer's channel was force-closed and archived before the note came, since the archive does not say who got the HTLC.
The hub still loses the payment (`TestOpenBugANoteThatIsHeldBackCostsARestoredHubThePayment`), and no fix is possible for that. A phone that holds its note back sends the bytes of one that has none, whose payer must be refunded in time.
To refuse a note after the refund would rob an honest phone that was only slow to get it through.
