# known-3: a forward that the hub pays for itself is booked as a close's fee

**Known** from the journal. The model that tested closes had a forward of 1,500 sat fail at its payer and be paid at its payee, with no `loss` row.

**Cause.** Once an HTLC had been reported as failed, the Closer ignored its preimage, and the close wrote the amount off.

**Fix.** When the peer's claim of such an output is 3 deep, the channel enters a loss with the payment's hash, and takes it out of what the close has to account for. How much can be lost so is bounded with leads-2.

**Test.** `TestAForwardThatItsPayeeClaimsAfterItWasGivenUpIsALoss`.
