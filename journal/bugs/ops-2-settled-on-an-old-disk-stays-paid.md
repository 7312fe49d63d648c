# ops-2: on a restored disk a hold invoice is settled, and stays `paid` while its payer is refunded

**Found** by the model that tested the operator's tools.

**Cause.** The outputs of a commitment that the disk lacks are not known as HTLCs, so the payer's timeout reversed nothing.

**Fix.** That timeout shows the script, which holds the payment's hash. With the amount it names the HTLC, and the invoice is reversed like any other. The close stays on record while an output of that amount is unspent.

**Test.** `TestAPaymentSettledOnAnOldDiskIsReversedWhenItsPayerTakesItBack`, with and without a lost splice.

**Left.** An HTLC that the lost state had cancelled, or that has no output, leaves no trace on the chain. The suggestion was to reverse every preimage applied while the disk was unproven,
but the lost state may have settled the same invoice, and the money would then be there.
