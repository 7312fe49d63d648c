# known-2: a hub both collects an HTLC and takes it back, when neither a late claim nor its timeout is mined for 12 blocks

**Known** from the journal, and shown by the model that tested closes.

**No full fix.** A signed timeout stays valid, and on the peer's commitment it has no other input to spend. The hub must collect before the incoming HTLC expires, or risk paying alone. If both
transactions are unmined until then, one of the two outcomes is wrong whichever it picks.

**Narrowed.** It waits until the incoming HTLC has 22 blocks left: 58 blocks with the default delta, where it was 12. The forward's origin stores by how much the incoming HTLC outlasts the outgoing one.
The setting would not do, since an operator who raised it meanwhile would have the hub wait past the expiry. A forward from before the upgrade waits 12, and so does one too small to wait for.

**Test.** `TestAForwardWhoseRaceNoBlockDecidesIsCollectedInTime`, which now also checks that nothing is collected a block earlier.

**Cost.** One stored byte a forward. In such a race the payer has 4 blocks to settle before its channel is closed.

**Paid back.** The argument above holds for the output, and not for the money: the hub knows whom it owes. Once the last offered HTLC of the close is decided, the closer reports the sum of the forwards that it kept.
The shard stores that as a debt, as for [known-23](known-23-double-spent-first-payment.md), and opens a channel with that push when the payee connects. A cheat gains nothing that a dearer claim would not have given it, but for one channel.
Closes that kept money under an earlier release are left alone, since their operator may have paid. So is one on a disk that is known to be old. `TestAForwardThatIsCollectedAndTakenBackIsPaidBackOnce`.

**Tried against the argument.** A wallet coin in the timeout would let the hub revoke it, by spending that coin. But every timeout would then need a coin of its own, which is how [closes-1](closes-1-small-timeouts-hold-every-coin.md) lost forwards,
and a miner that ignores the claim can ignore that spend too.

**Rejected.** Raising the timeout to force a decision: it pays up to half of the HTLC to take money from a payee that has claimed it.

**The invoice** stayed `reversed` after that, though its payer had `succeeded`. The hub's word alone would not do, since it comes before any money, and nor would matching a push by its amount.
So `open_channel` names the hashes that its push pays back (`channel/repaid.go`). The payee keeps as many as the push covers, and takes them off what was reversed once the funding is 3 deep. Anybody who pushes that money has paid the invoice, so the name needs no proof.
A negative reversal used to make any invoice `paid`, which would have let a stranger do so to an open one. It now counts only against what is reversed. On a paid invoice it is kept for a loss that a catch-up may show later
(`TestARepaymentAndItsLossCancelInEitherOrder`). That order was a tester's lead, and its script did not bring it about on the real programs.

`TestAnInvoiceIsPaidAgainOnceItsRepaymentIsFinal` fails without it, and replaces the test that was expected to fail. `TestAPeerIsBelievedOnlyForWhatItPaysBack` plays a hub that lies.
The cost is one optional record in `open_channel`. The export keeps the `loss` and the new channel's balance, which cancel.

## Given up

The race itself stays. A second reading, by a model that had not written the above, found no way to take a signed timeout back. The money is made good only by a hub that is honest and can open a channel.
A payee that is older, or is not spliced, gets the money and not the status, as do the invoices past the 100th of one close: `TestOpenBugOnlyAHundredInvoicesOfOneCloseArePaidAgain`.
