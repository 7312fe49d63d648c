# field-3: after a spike an idle channel keeps its dear commitment for good

**Found by** the model that tried the faults of other nodes.

**How it showed.** 1,008 blocks after a spike to 50 sat/vB, commitments still paid 100. An opener with 100,000 sat could send 15,940, and a force-close cost 28,100.

**Cause.** A rise got a round of its own, and a fall only rode on a payment. A refused payment signs nothing.

**Fix.** A halving gets its own round too, paced like the rises at 64 channels a block for each shard. An idle phone also tells its hub when its estimate has halved, since the hub may not go under the last one that it was told.

**Test.** `TestAnIdleChannelComesDownAfterASpike`.

**Cost.** A round for each halving. The rate comes to rest under twice its aim, not on it, so that a market that wavers costs no rounds.

**Tried.** Having idle phones tell of rises too defeated the hub's pacing (`TestHazard35WorkDoesNotGrowWithTheChannels`).
