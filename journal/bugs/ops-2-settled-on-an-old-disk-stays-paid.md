# ops-2: on a restored disk a hold invoice is settled, and stays `paid` while its payer is refunded

**Found** by the model that tested the operator's tools.

**Cause.** The outputs of a commitment that the disk lacks are not known as HTLCs, so the payer's timeout reversed nothing.

**Fix.** That timeout shows the script, which holds the payment's hash. With the amount it names the HTLC, and the invoice is reversed like any other. The close stays on record while an output of that amount is unspent.

**Test.** `TestAPaymentSettledOnAnOldDiskIsReversedWhenItsPayerTakesItBack`, with and without a lost splice.

**A second fix.** An HTLC that the lost state had cancelled, or that has no output, leaves no trace on the chain. No status that invoices had was true of it, so they have `unknown`, as payments do.
A channel stores which incoming HTLCs it was loaded without an answer for, until its peer confirms the disk. If the disk is proved old instead, their invoices become `unknown`, whether they are still held or have been settled or cancelled since.

**Its tests.** `TestAnInvoiceThatALostStateMayHaveAnsweredIsUnknown` and `TestAnInvoiceIsUnknownOnceACloseProvesTheDiskOld`, which fail without it, and `TestAnInvoiceThatIsSettledAfterAPlainRestartIsPaid`.

**Cost.** One more value of `InvoiceStatus`, which only a restored node gives. One write at the start for each channel with an unanswered HTLC. The export keeps the receipt of an invoice that was settled before it became unknown, and the `close` row has any difference.

**Not taken.** Reversing every preimage that was applied while the disk was unproven: the lost state may have settled the same invoice. Refusing `SettleInvoice` until the peer is back: after a plain restart the node must be able to claim from a silent one.

Until the proof comes, such an invoice reads as the disk has it. That is the open part of [operator-4](operator-4-restored-payer-says-failed.md#given-up).
