# spike-2: a hub parks a revoked commitment, and robs a phone that has no coin

**Found by** the model that looked for theft. In a steady market the hub took back 800,000 sat whose preimage it had.

**Cause.** The fix of [core-2](core-2-parked-commitment.md) paid for a parked commitment by our anchor wherever there was one, and that takes a coin. The penalty was the child only where there was none.

**Fix.** The penalty is the child whenever the cheat's balance can pay the market. It may spend all of that balance for it, since the close saves the rest. Otherwise the anchor's child is used.

**Test.** `TestAParkedRevokedCommitmentIsPunishedWithNoCoin`. **Cost.** None.

**Left.** A revoked commitment in which the hub's balance cannot pay the market for both: about 300 sat for each sat/vB, and more if it had HTLCs. A phone with no coin then has no child to make, since its own output waits a block.
Refusing every rate under the market would not close this, as a market that has risen since does the same. `TestOpenBugAParkedCommitmentWithLittleToPunishOutlastsAnHTLC`.
