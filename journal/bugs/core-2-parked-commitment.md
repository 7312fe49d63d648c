# core-2: a peer parks a cheap commitment in the mempool, and an HTLC is both collected and taken back

**Found** by the model that tested the core. The payer published its commitment without the HTLC, or a revoked one, at 1 sat/vB. At the expiry it replaced that by the one with the HTLC. The hub lost 900,890 sat.

**Cause.** The hub paid only for unrevoked commitments that held an HTLC, and counted only those HTLCs as at stake.

**Fix.** The stake is every HTLC of the channel, whichever commitment is paid for. All unrevoked ones get a child. The mempool is asked in each block, and a revoked one that it shows gets a child too.
Where we have no anchor in it, the child is the penalty: the revocation path of `to_local` has no delay (`onchain/parked.go`).

**Test.** `TestAParkedCommitmentIsPaidFor`.

**Left.** A server without `gettxspendingprevout` does not show a revoked one, and its txid cannot be rebuilt, since old balances are not stored.
