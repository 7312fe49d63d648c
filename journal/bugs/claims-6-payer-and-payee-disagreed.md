# claims-6, suspects-12, claims-4, claims-9, unlisted-1: payer and payee disagreed

**Found by** the model that tested claims, and those that followed up leads (suspects-12, unlisted-1).

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| claims-6, suspects-12 | An invoice or keysend was `paid` after its payer was refunded | The channel failed an unanswered HTLC at its expiry, and told nobody when the invoice's preimage came later | It reverses the invoice, with the loss | `TestAnInvoiceIsReversedIfItsPreimageComesAfterThePayersRefund` |
| claims-4 | A payer said `succeeded` and kept the money | It believed a claim at one confirmation, and a reorg put its own timeout there | A payment of ours whose timeout is out waits for 3 | `TestOurOwnPaymentOutwaitsAReorgThatSwapsTheClaimForOurTimeout` |
| claims-9 | A small paid payment stayed `unknown` | A timeout that could never be mined made the payer discard the preimage | No such timeout is published. A preimage that comes after one is kept, and counts once the output is given up | `TestAPayerPublishesNoHopelessTimeoutAndTakesThePayeesWord`, `TestAPreimageThatCameAfterOurTimeoutCountsOnceTheOutputIsGivenUp` |
| unlisted-1 | A small payment was `succeeded` and `reversed` | The payee took a missing acknowledgement for a refund, and a restored peer has none to give | It says `unknown` if the peer is not spliced, or shows that it has lost its state | `TestAPayeeDoesNotCallAPaymentReversedThatARestoredPayerMayCountAsPaid` |

The simulator now fails any payment among sound nodes that is `succeeded` and `reversed`, which it used to excuse (checks-9).

**Wrong guess.** The first fix of unlisted-1 said `unknown` until a current peer had denied the payment. That left the usual case, a peer that is merely away, without an answer. So an invoice is still `reversed` until such a peer is back. A node that has lost the whole channel now also says so, in answer to the payee's list. Without that, one that was restored from its seed and came back after the close was final left the invoice `reversed`.

**Cost.** A contested payment of ours is answered two blocks later. With a peer that is not spliced, a small invoice that a close has lost stays `unknown`, where it was `reversed`. A payee cannot tell whether its `update_fulfill_htlc` arrived. `paid_htlcs` has a new odd TLV, which a stale peer of 0.4.0 lacks. Keeping a late preimage needs format 8.
