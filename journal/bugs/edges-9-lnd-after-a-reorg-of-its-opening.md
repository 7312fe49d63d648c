# edges-9: after a reorg of one block under the hub's opening, lnd cannot pay over the channel

**Found by** the model that tested the edges.

**Cause.** lnd takes a small channel as open at one confirmation, and keeps that block's place for it. It then fails to add the channel to its own graph, also after a restart. Only the hub's own payments to it work.

The depth is the accepter's to name, and lnd fixes the place when it reaches that depth, before any message of ours. No message changes it afterwards.

**Fix** (`channel/movedfunding.go`). We store that lnd has sent `channel_ready`. If the funding is then mined in another place, the channel has an alarm and closes cooperatively, so the money is not left in a channel that works one way.
Only lnd is treated so, by the feature bit that it alone offers, since another peer's channel would be closed for nothing.

**What is left.** The channel is lost, at the cost of a close. The move goes unnoticed if lnd's `channel_ready` reaches us only after the reorg, or our chain server never showed the first block.
A channel that would have worked is closed if lnd saw only the final block, and its `channel_ready` came before our server showed the reorg. That message names no block, so we see the same as when the close is right.
`TestOpenBugAFundingThatMovesUnseenLeavesLNDUnableToPay` shows the unnoticed move.

**Tests.** `TestAChannelClosesIfAReorgMovesAFundingThatLNDHasTakenAsOpen`, and `TestLNDChannelClosesIfAReorgMovesItsFunding` with lnd.
