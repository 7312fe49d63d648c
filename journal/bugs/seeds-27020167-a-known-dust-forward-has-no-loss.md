# seeds-27020167: a dust forward that a stale state still has is not booked as a loss

Found by the simulator: `splicelab sim --corner lossy-overrides --seed 27020167`, at 5a934998. It is a remainder of [unlisted-37](unlisted-37-a-lost-forward-that-was-dust.md), and **is open**.

**How it showed.** The hub paid a forward of 163 sat, and its payer's shard was then overridden. The payer closed with the HTLC as dust, so the miners had it. The export had no `loss` for it. Both wallets' statuses were right.

**Cause.** The restored state had the incoming HTLC, so `findPaidIncoming` left it to the usual write-off. In a commitment that the state lacks, that finds an HTLC only by its output (`closedWith`), and dust has none.

**Tried.** [Writing off dust that the payer lists as open](../writing-off-listed-dust.patch). The seed and the test then hold. But a payer lists an HTLC that is in either commitment, so a forward that its close had settled became a false loss of the same size.
That the payer has the preimage does not tell the two apart, since the hub gives it that after the restore.

**What would fix it.** The payer could say which of its offers its own commitment holds. That takes a new field of `paid_htlcs`, and was not built. It must not just shorten its list, which also decides what the hub collects from its own commitment.

**Tests.** `TestOpenBugADustForwardThatAStaleStateStillHasIsALoss`. `TestADustForwardThatThePayersCloseHasSettledIsNoLoss` fails with the patch.

**Cost.** Under 354 sat for each such forward is missing from the `loss` rows. No fix would bring that money back.
