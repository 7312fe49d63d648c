# seeds-138279766: each reorg doubled the fee of a penalty on an HTLC

**Found by** a sweep of the simulator, in seeds 138279766, 138280296 and 138281452 of any corner. A hub paid 8,333 sat for a penalty where the market asked 718.

**Cause.** Reorgs in a row mined a revoked commitment again and again, each time in a new tip one block higher. The hub took each rise of the tip for a block
that had passed over its penalties, and doubled them, though no block lay on top of the commitment. The fees stayed within the manual's limits:
8,333 sat is a sixth of the shared 50,000, and 4,128 sat a tenth of its HTLC.

**Fix.** A penalty doubles toward that shared budget only when the tip is above the commitment. A cheat's HTLC transaction cannot be mined in the commitment's own block either.
What a deadline calls for is unchanged, since a reorg does bring that nearer. All three seeds then pass.

**Test.** `TestReorgsThatMineARevokedCommitmentAgainRaiseNoPenaltyOnItsHTLCs`. Without the fix, five reorgs make five replacements.

**Cost.** After a reorg, a penalty outbids a cheat's waiting claim one block later.
