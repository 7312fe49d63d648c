# peer-4: one peer holds up a machine for seconds, by reconnecting or by refused openings

**Found by** the model that tested a dishonest peer.

**How it showed.** With 100 channels of 483 HTLCs and 16 candidates each, every reconnection had the hub make 820,000 signatures in one step, and other
customers waited 5 s. Separately, each refused `open_channel` walked all the shard's channels.

**Cause.** A step's quota counted messages and not their work, one peer's input was taken whole, and nothing paced a repeat.

**Fix.** The bound on a step's heavy work from peer-2. Besides, a peer pays in time for what costs us far more than it: 0.1 ms for each signature that its
`channel_reestablish` may have us repeat, and 1 ms for a channel that we accept. Past a credit of 1 s its messages wait (`shard/pace.go`). The shard's unfunded
channels are counted once in a step.

Ordinary commitments are not paced by time. An honest merchant makes as many signatures a second as an attacker could, and the attacker has to make its own.

**Tests.** `TestAPeerThatHasUsSignAgainAndAgainWaits` counts the repeats. `TestProposalsWalkTheChannelsOnceInAStep` has the walk.

**Cost.** A peer with over 10,000 HTLCs in flight, counted on each funding, takes a second longer to come back for each further 10,000.
