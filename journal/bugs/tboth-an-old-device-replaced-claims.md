# An old device replaced its successor's claims at the tower

An Update's claims replaced the stored ones unless its count of secrets was behind. That count stands still while a payer stalls, which is just when claims matter. A superseded phone that was opened once
left claims for the one payment that it knew of, and the hub took back 150,000 sat that the new phone had settled.

We rejected a rank that grows within one count. Two copies of a wallet can each settle a payment that the other lacks, so no order exists. An old copy can also be one secret *ahead*, if the hub gives it a revocation that it keeps from the new one.
Silencing a superseded phone fails too, since it calls the tower before it has heard its vault, and an old disk may have no vault.

So the tower merges. A sealed box names its outputs by MACs, and goes only when later boxes have them all, or when the count has risen by two, which revokes both commitments that the peer could then hold.
A channel keeps two full uploads. Three different uploads that together pass 112 kB still push out the oldest.

A claim now outlives its commitment by one revocation, and the tower sends it on that revoked commitment too. Seed 26 of the corner `towers` failed on this, because its check took any spend of the HTLC for the cheat's second stage.
The check now passes over a spend with the preimage, which only the payee can sign.
