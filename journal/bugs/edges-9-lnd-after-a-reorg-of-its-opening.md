# edges-9: after a reorg of one block under the hub's opening, lnd cannot pay over the channel

**Found by** the model that tested the edges.

**Cause.** lnd takes a small channel as open at one confirmation, and keeps that block's place for it. It then fails to add the channel to its own graph, also after a restart. Only the hub's own payments to it work.

## Given up

The depth is the accepter's to name, and lnd fixes the place when it reaches that depth, before any message of ours. No message changes it afterwards. The manual lists the fault.
`TestOpenBugLNDCannotPayOverAFundingThatAReorgHasMoved` shows it, with lnd.
