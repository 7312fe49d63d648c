# seeds-138281351: the simulator takes a claim for lighter than it is

**Found by** a sweep of the simulator, in seed 138281351 of any corner. A hub left an HTLC of 568 sat in its own commitment, though it had the preimage.

**Cause.** The check is wrong. A node does not claim an HTLC if that costs over half of it. The hub priced this claim, with a coin, at 1,144 weight units.
At 253 sat/kw that is 290 sat, and half of the HTLC is 284. The simulator's `claimWeight` is 1,120, which is 24 less: what fixed keys add to the script.
So at that feerate it wants HTLCs of 568 to 579 sat claimed, which the node rightly leaves.

**Fix.** The simulator adds those 24 units if the point that was announced for the mined commitment is one of fixed keys (`channel.claimWeight`). Other commitments are judged as before.

**Shown by** the seed, which failed before the change and passed after it.
