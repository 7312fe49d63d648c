# roll-15: a payment that timed out after its preimage still counted as delivered

Found by the model that replayed the known bugs.

**How it showed.** By reading: `delivered_msat` stayed whole, though the peer that never collected was the payee.

**Cause.** Only an HTLC that came back off chain was reported to its payment.

**Fix.** One that a timeout takes back is reported too, and counts if its peer is the payee.

**Test.** `TestAPaymentWhoseTimeoutReplacesItsPayeesClaimDeliversNothing`.

**Cost.** A field in a letter, from format 10.
