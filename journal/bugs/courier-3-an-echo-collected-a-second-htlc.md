# courier-3 to courier-6: holes in what a restored hub collects and books

**Found by** the model that tested the fixes of receipt-4 and unlisted-37. courier-5 came with the latter, and the first two are older.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| courier-3 | One payout collected two HTLCs of one close | Our claim gave the peer the preimage. Its word on that HTLC then explained the other output with the same script | Such a word goes first to an output that was collected for a payout |
| courier-4 | A lost forward that was not worth its claim had no row | It was booked only at the payer's timeout, which was not worth making either | It is booked when we give it up, and the payer is then given the preimage. A later claim takes the loss back |
| courier-5 | Dust had no row after a reorg, in a channel with no balance of ours, or beside an output of about its size | The payer repeated our own word, the stand-in was not listed, and outputs were compared only by amount | The finding outlasts a reorg, a stand-in with a loss is listed, and scripts are compared |
| courier-6 | The manual left out routing peers of 0.4.0 | | It names them |

**Tests.** `TestOneReceiptCollectsOneOfTwoHTLCsInAClose`, `TestALostForwardThatIsNotWorthItsClaimIsALossAndSucceedsAtItsPayer` and `TestALostForwardThatWasDustIsALossAndSucceedsAtItsPayer`.

**Cost.** About 40 stored bytes for each lost forward that a close holds.

**Left, as part of unlisted-7.** Two HTLCs of one hash in one close have the same script, so the one that the hub claims may be the refused payer's. A spliced peer [now says which is which](restore-7-an-old-receipt-collects-from-a-second-payer.md#two-htlcs-in-one-close).
