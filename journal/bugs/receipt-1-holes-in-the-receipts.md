# receipt-1 to receipt-4: holes in the receipts of a restored hub

**Found by** the model that tested the fixes of keeper-1, keeper-3 and restore-7. receipt-3 came with the fix of relay-1, and 0.4.0 has the others. This file also ends backups-8 for payees of this release.

| Bug | How it showed | Cause | Test |
| --- | --- | --- | --- |
| receipt-1 | The hub lost a forward that its payee claimed on a younger channel's close, after the restore | A swept close whose only other output was the HTLC got no stand-in | `TestARestoredHubSeesTheClaimOfAYoungerChannelsOnlyOutput` |
| receipt-2 | It lost one whose payer's younger channel it had closed itself, with no balance in it | Our own close got a stand-in only for a delayed output | `TestARestoredHubFindsItsOwnCloseThatHasOnlyAnHTLCForIt` |
| receipt-3 | It charged a second payer of an invoice behind a spliced routing peer | The tag of a relay's part named no channel | `TestARoutingPeersReceiptCollectsNothingFromASecondPayer` |
| receipt-4 | It did so if the hub was the first payer, or both came by one channel | Our own payment had no tag, and a close does not show an HTLC's id | `TestTheReceiptOfAHubsOwnPaymentCollectsFromNoPayer`, `TestAReceiptCollectsNothingFromASecondPayerOnTheSameChannel` |
| backups-8 | It lost a forward whose payer's HTLC outlasted the payee's receipt | Receipts lasted 504 blocks, which fitted only the default expiries | `TestTheReceiptOfAClosedChannelOutlastsAPayersLongHTLC` |

## Closes with no balance

Any commitment that fits a returned backup now gets a stand-in, whoever published it, if an output that may be an HTLC is unspent or has shown a preimage (`onchain.FindHTLCs`).
Our own commitment with no delayed output does not show which scheme its keys follow, so its first HTLC decides that.

**A sibling.** The old rule was only for hubs. A phone that had swept its balance from a younger close, and was then restored, left its expired payment there: `TestARestoredPhoneTakesBackItsPaymentFromAYoungerCloseThatItHadSwept`.
My first version served only a node that knew itself to be stale. The simulator's new rule on unspent outputs found a phone on a merely suspect disk that left its payment.

**Cost.** The peer's unswept balance looks like an HTLC. So such a close is a `possible_loss` until the peer gives its point or sweeps, as other closes are.

## The wrong payer

A tag now binds the payout to one HTLC, where it bound only a receipt, and only to a channel. The hub's own payments have a tag that names nobody. A payer lists the ids of its open HTLCs in `paid_htlcs`, and a payout whose HTLC has left is not tried on that close.

**A sibling.** A payee that went to sleep just after settling still had the HTLC in its commitment. Its tag was then only a preference, so the second payer was charged 2 blocks later: `TestAPaidHTLCThatItsPayeeStillHasCollectsNothingFromASecondPayer`.
That was meant to stop a false tag. Tags are now bound to their payment hash and have 23 zero bits, so a false one counts as none: `TestAnotherPaymentsTagDoesNotKeepAHubFromCollecting`.

**Wrong first.** I also refused an HTLC of the backup's whose id differed from the tag's. But a retry has the same script, and takes that HTLC's place in the close, so the hub lost it. The property test found that.

**Dishonest peers.** The payer's word had been rejected, since a lie gets it a refund. But it counts only for an HTLC that the backup lacks, and that payer can already withhold its point, or close on a commitment from before the HTLC.
A payee can give the tag of an attempt with the same hash that it has refused, and the hub then refunds the payer. That gains the payee nothing unless it is in league with the payer.

**Cost.** 8 bytes for each open HTLC in `paid_htlcs`, 20 in each payment of the hub's own, and one more AES block for each forward.

## Receipts

They now last 2,160 blocks after their funding is spent, which is the furthest expiry that a hub accepts plus a claim window. The payee's own expiry gives no smaller bound, since a relay's incoming HTLC may outlast it by any amount.

**Cost.** A payee keeps the receipts of a replaced funding, and the record of a closed channel, about four times as long. That channel's penalty history no longer waits for the receipts.
