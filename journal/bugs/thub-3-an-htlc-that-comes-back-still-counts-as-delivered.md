# thub-3: an HTLC that came back after its preimage still counted as delivered

**Found by** a tester, from the code. A peer settles an HTLC that was never signed, or settles one and fails it after a reconnection. The payer keeps its money and books a gain, but `delivered_msat` stayed at the whole amount.

**Cause.** The channel told only the ledger. The payment had ended at the preimage, and may be on another shard.

**Fix.** The channel raises `Returned`, and a letter lowers the payment's delivered amount. One part of several counts with its fees, since its route is forgotten by then. The test is `TestAPaymentThatComesBackAfterItsPreimageDeliversNothing`.

**Left as it is.** A settled HTLC that times out on chain is usually a forwarder's loss, whose payee has been paid. It lowers the amount only [if its peer is the payee](roll-15-a-timed-out-payment-counts-as-delivered.md).
