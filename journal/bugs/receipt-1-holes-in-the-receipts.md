# receipt-1 to receipt-4: holes in the receipts of a restored hub

**Open.** **Found by** the model that tested the fixes of keeper-1, keeper-3 and restore-7. There was no time to try a fix.

| Bug | How it shows | Cause | Test |
| --- | --- | --- | --- |
| receipt-1 | The hub loses a forward that its payee claims on a younger channel's close, after the restore | A swept close whose only other output is the HTLC gets no stand-in, and the payee answers only once on a connection | `TestOpenBugARestoredHubMissesTheClaimOfAYoungerChannelsOnlyOutput` |
| receipt-2 | It loses one whose payer's younger channel it had closed itself, with no balance in it | Our own close gets a stand-in only for a delayed output | `TestOpenBugARestoredHubMissesItsOwnCloseThatHasOnlyAnHTLCForIt` |
| receipt-3 | It charges a second payer of an invoice behind a spliced routing peer | The tag of a relay's part names no channel | None of its own. `TestOpenBugAnOldReceiptWithNoTagCollectsFromASecondPayer` has the same cause |
| receipt-4 | It does so if the hub was the first payer, or both came by one channel | Our own payment has no tag, and a close does not show an HTLC's id | `TestOpenBugTheReceiptOfAHubsOwnPaymentCollectsFromASecondPayer` |

receipt-3 came with the fix of relay-1, and 0.4.0 has the others. That fix stays, since relay-1 lost every such relay whose payer was away, and this needs two payers of one invoice. A tag that names the relay's paying peer should end it.
