# restore-7, unlisted-7: a restored hub collected from the wrong payer

**Found by** the model that tested restores (restore-7). unlisted-7 was known. No fix of this round caused either: 0.4.0 has both.

**How it showed.** After the backup one payer paid an invoice, and that ended at both ends. A second payer's HTLC for the same invoice was waiting when the hub was restored. The hub took the payee's receipt of the first payment for the second, and collected it. Of two equal payers that were both still there, it could also choose the one that the payee had refused.

**Cause.** A receipt did not say whose payment it was, and the hub had lost that.

**Fix.** The hub gives each forward a [source tag](../../docs/internals/protocol.md#source-tags), which is the incoming HTLC's name in one AES block (`channel/sourcetag.go`). The payee returns it with the receipt, and the [matching](../lost-payouts.md) allows only that channel.

A channel that is younger than the backup is found under a new alias. So a channel's salt now begins with its alias, and comes back in the backup with the peer, whose layout is unchanged.

**Later.** [receipt-4](receipt-1-holes-in-the-receipts.md#the-wrong-payer) made the tag name one HTLC, and made a false tag harmless.

**A sibling.** The property test found that the hub's own claim from the first payer, seen in a block by another shard, passed for a payout and collected the second payer's waiting HTLC. A stale channel now tells every shard which hashes its disk was already claiming.

**Not taken.** An expiry in the receipt does not tell two payments of one block apart. The payer could give its onion, but a false one would then get it a refund at the hub's cost.

**Tests.** `TestAnOldReceiptCollectsNothingFromASecondPayer`, `TestAnOldReceiptCollectsNothingFromASecondPayerWhoseChannelIsYoungerThanTheBackup`, `TestARestoredHubCollectsFromThePayerThatThePayeeDidNotRefuse`, `TestAFalseTagDoesNotKeepAHubFromCollectingWhatItsPayeeClaimsOnChain`, and the property `TestARestoredHubCollectsFromExactlyThePayerThatPaid`.

**Cost.** 20 bytes in each forwarded `update_add_htlc`, 16 in the payee's HTLC and 17 in its receipt. Both ends need format 8.

**No fix is possible** if the payee is not spliced or runs 0.4.0. It keeps no tag, and nothing else that it shows depends on the payer: `TestOpenBugAnOldReceiptWithNoTagCollectsFromASecondPayer`.
The same holds if the hub reads a payee's claim on chain before that payee has connected. Waiting for its word would let an absent payee cost the hub the forward.

## Two HTLCs in one close

Two payers can come by one routing peer. In its commitment their HTLCs have the same script, and the hub claimed the first output. If the refused payer's had the earlier expiry, that payer paid and the other was refunded.

The payee's tag already names the HTLC's id. The peer's `paid_htlcs` now gives each id's rank among the outputs of its hash, and the channel offers the named output to the matching first (`paidFirst`).
An output's index would differ between a splice's candidates, and a rank does not. Ranks count from the last output, so that dust moves none. They only order the outputs, so a false one rules none out.

**Tests.** `TestAReceiptCollectsItsOwnOfTwoHTLCsInAClose` and `TestFalseRanksSpareAPeerNoHTLC`.

**Cost.** 2 bytes for each offered HTLC in that message, which a restored hub stores. The hub needs format 8.

**What remains.** A peer of another implementation or of 0.4.0 gives no ranks, and the commitment has the same bytes whichever payer has the first output. So no fix is possible there: `TestOpenBugAPeerThatGivesNoRanksHasTheWrongHTLCOfACloseCollected`.
The same holds if the hub reads the close before the peer has spoken, since waiting could cost it the forward.

## Where the ranks were off

| Case | Cause | Fix |
| --- | --- | --- |
| The close is the hub's own | Its scripts differ by expiry, so the outputs are in another order | The peer's signatures name each output's id, and come before the ranks |
| A third HTLC of that hash was not yet signed for | The peer counted it | It counts only those in its commitment |
| The backup has one of them | That took the first output of its amount, and the ranks were counted among the rest | It takes its own, and ranks count among all outputs of the script |

One function now answers for all three (`outputOf`). `TestAReceiptCollectsItsOwnHTLCInAnyClose` has each, with three expiries. No stored or sent form changes.

## Reporting what cannot be told

If a second payer would suit a payout that already has one, the hub now logs an error with the hash and both channels (`losthtlcs/payers.go`). `twoHTLCsInAClose` requires that line once. It also comes when the ranks have chosen rightly, since they are only the peer's word.
A first payer whose payment had ended in the lost state has left nothing, so that case is still not seen. The only sign is a payout with no tag, which every foreign payee's is.
