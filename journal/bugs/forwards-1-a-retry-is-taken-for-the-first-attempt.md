# forwards-1: a retry is taken for the first attempt

Fixed since, with [recorder-3](recorder-3-lost-forwards-were-matched-by-hash.md). With real processes the hub lost 40,000 sat in 3 runs of 3.
It lost nothing when the backup preceded both attempts, or when the retry came over the same channel.

`Closer.paidOut` counts the outgoing HTLCs of a hash as the largest of three numbers: those in the backup, those that the payee reports, and those that it claims on chain.
A claim reaches the switch only if it raises that count. A failed attempt in the backup therefore hides the claim of its retry, and the hub never looks for the retry's incoming HTLC.

Leaving the backup out of the count makes this scene pass. But the claim of an HTLC that the backup does have could then also collect from a second payer.
A fix must tell the two HTLCs apart, for example by the id that a spliced payee reports.
