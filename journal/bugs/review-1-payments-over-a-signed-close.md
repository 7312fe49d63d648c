# review-1: a restored node takes payments over a close that it had signed

**Found** by the model that reviewed the roots. Both disks were copied, the channel was closed by agreement, and the copies were put back. 400,000 sat stayed `paid`, and never came.
The models that tested apps and the operator's tools then found that the look into the mempool was not waited for (apps-5, ops-6): a slow server let a phone revoke its own published commitment.

**Cause.** `stopIfClosing` stopped only for a commitment, and the channel went on while its question was open.

**Fix** (`channel/force.go`). It stops for any spender of a funding that is not a known candidate, unless the channel is closing anyway. Until the answer, a `commitment_signed` and all that follows
it are dropped, and the channel is then re-established so that the peer repeats them.

**Tests.** `TestAnOldDiskTakesNoPaymentOverItsUnminedCooperativeClose`, `TestARestartedPhoneRevokesNothingBeforeItHasSeenTheMempool`.

**Cost.** A node of one machine that starts without its chain server finishes no payment until the server answers. A peer that signs within the look's round trip costs one reset of the channel, or a reconnection if it has no resets.

**Considered.** Not greeting the peer until the answer is simpler, but a blind phone could then not even send a preimage. Keeping the messages instead of dropping them lets a peer fill our memory.

## A close that the peer holds back

It is on no disk of ours and in no mempool, so the node takes payments over it. Their invoices stayed `paid` after it was mined.

**Fix** (`channel/receipts.go`). A channel keeps a receipt for each HTLC that pays an invoice, and notes where it stood at each start and at each sign of a copy. A close that this state has not signed lacks all that came since the last start.
That goes for a newer commitment and a lost splice too. Those invoices are reversed at 3 confirmations, and the sum is a `loss` with an alarm.

A sign of a copy may be that of a move or an upgrade, with a snapshot restored long after. So what came between the sign and the last start is only `unknown`, and only if a cooperative close pays another balance than the present one.
The first version took too much for proof: [keels-2](keels-2-honest-invoices-are-reversed.md).

**Tests.** `TestInvoicesThatAHeldBackCloseLacksAreReversed` and `TestACopyKnowsWhatAHeldBackCloseLacksAfterARestart` fail without it. `TestAnHonestCloseLeavesAMovedPhonesInvoicesPaid` and `TestAHeldBackCloseThatAReorgUndoesReversesNothing` guard the other side.

**Cost.** About 60 bytes for each paid invoice, pruned with the penalty history. On one machine, a start writes each channel that was paid in the run before.

**Wrong guesses.** Reversing the newest invoices up to what the close lacks: the shard cannot tell which output is ours, since only the lost state knew the address, and an honest lost state that had spent money would look the same.
The receipts were first rows of the penalty history, where `TestHistoryIsPrunedInSmallRecords` showed that they doubled what a penalty reads.

## After a restart or a sleep

A snapshot leaves no sign, so what was paid before the last start stayed `paid`.

**Fix.** A channel keeps each earlier start at which it stood otherwise. If an unsigned cooperative close pays the balance of one, and not that of the last, the invoices since then become `unknown`.
They cannot be `reversed`: a lost state may have spent just that sum.

**Tests.** `TestASnapshotDoubtsWhatCameSinceTheStartWhoseBalanceAHeldBackClosePays` fails without it. So do `TestWhatCameBeforeASuspensionIsNotReversed` and `TestWhatCameAfterANapOnTheSameConnectionIsReversed`, which had asserted the wrong `paid`.

**Cost.** About 40 bytes for each start or wake that follows a payment, pruned with the receipts.

**Tried.** Doubting everything since the first start, whenever such a close pays another balance, mends the open test below. It also turns rightly paid invoices to `unknown` after any honest restore that lacks one payment, back to the last splice.
`TestAnHonestCloseLeavesAMovedPhonesInvoicesPaid` and two more cases failed. That is far more common than the cheat, so it was undone.

## Given up

The money cannot be saved. A signature cannot expire, and the one witness is the cheat. Signing last, and so publishing at once, is open only to the end that did not open the channel. Closing every channel at a sign of a restore would close those of
every phone that is moved or upgraded. A splice would void the close, but needs the cheat's signature.

An invoice from before the last start or suspension stays `paid` if the lost state had another payment before it signed and the disk is a snapshot, or if what is mined is a commitment or a splice:
`TestOpenBugASnapshotOfAWholeHostIsPaidOverACloseThatItsPeerHoldsBack`, which has that restart and that payment.
The node then has the same disk as one that was paid first and copied afterwards, and whose lost state spent the money and closed. There the invoices are rightly paid. The export's `close` row has the difference.
