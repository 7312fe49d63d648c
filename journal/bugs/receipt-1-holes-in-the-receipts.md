# receipt-1 to receipt-4: holes in the receipts of a restored hub

**Found by** the model that tested the fixes of keeper-1, keeper-3 and restore-7. receipt-3 is fixed. The others are open, since there was no time to try.

| Bug | How it shows | Cause | Test |
| --- | --- | --- | --- |
| receipt-1 | The hub loses a forward that its payee claims on a younger channel's close, after the restore | A swept close whose only other output is the HTLC gets no stand-in, and the payee answers only once on a connection | `TestOpenBugARestoredHubMissesTheClaimOfAYoungerChannelsOnlyOutput` |
| receipt-2 | It loses one whose payer's younger channel it had closed itself, with no balance in it | Our own close gets a stand-in only for a delayed output | `TestOpenBugARestoredHubMissesItsOwnCloseThatHasOnlyAnHTLCForIt` |
| receipt-3 | It charges a second payer of an invoice behind a spliced routing peer | The tag of a relay's part named no channel | `TestARoutingPeersReceiptCollectsNothingFromASecondPayer` |
| receipt-4 | It does so if the hub was the first payer, or both came by one channel | Our own payment has no tag, and a close does not show an HTLC's id | `TestOpenBugTheReceiptOfAHubsOwnPaymentCollectsFromASecondPayer` |

receipt-3 came with the fix of relay-1, and 0.4.0 has the others. A relay's parts now name its first incoming HTLC. **Cost.** If a relay that is younger than the backup came by several channels, its receipts collect only on that one. 0.4.0 had no such receipts at all.
