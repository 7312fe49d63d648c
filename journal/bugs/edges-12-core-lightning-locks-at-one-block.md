# edges-12: a reorg of one block that swaps a splice for its replacement has Core Lightning fail the channel

**Found by** the model that tested the edges.

**Cause.** On regtest it locks a splice at one confirmation, and fails the channel when we lock another at three.

## Given up

To name its txid would lock a transaction that is no longer in the chain, and to name none would leave the channel on a funding that is spent. With `--funding-confirms=3` the tester's scene passes, and the manual now asks for that.
`TestOpenBugCLNFailsTheChannelIfAReorgSwapsCandidates` shows it, with Core Lightning.
