# pouch-2: after a reorg, a cooperative close is in no balance and is never bumped

Rank 3. **Found by** the model that tested the chain and the wallet.

**How it showed.** A phone stopped before the hub's `closing_signed` came, and then read the close in a block. A reorg of one block took it out, in a dearer market. Its 999,000 sat were in no balance, with no alarm and no child.

**Cause.** The block set `Closing.TxID`, which the channel takes to mean that the wallet has the transaction. The wallet never had it, and a channel that is on chain signs no more.

**Fix** (`channel/unmined.go`). The channel keeps the block's copy. Once it has caught up and the close is in no block, it gives that to the wallet, which sends, counts and bumps it.
That also mends a close that an old disk has lost, and one that the wallet had dropped as final before a deep reorg. One that lacks a payment which an earlier release took is outbid instead.
A channel that 5e3de31 left in this state takes the close from the mempool, if it is still there. If it is not, the channel counts the money itself unless the wallet has the close, and has its alarm after 144 blocks
(`TestAnUndoneCloseThatNoMempoolHasIsCountedOnce`).

**Not taken.** Publishing when the block is read needs no storage. But a wallet that is ahead, and has no output in the close, would never learn that it was mined, and would send it for ever.

**Of the same kind.** After a reorg had replaced a revoked commitment by ours, `close_reason` still said that the peer "forfeits the channel". The finder saw it once. A reason that a block gave now goes with that block's replacement.

**Cost.** About 330 bytes in the record of a channel that closed cooperatively.

**Tests.** `TestACloseThatAReorgTakesOutIsCountedAndBumped`, `TestACloseThatLacksAPaymentIsOutbidOnceAReorgTakesItOut`, `TestAChannelIsNotCalledForfeitedOnceAReorgHasReplacedTheCheat`. All fail without the fix. The finder's script and its control pass.

## Given up

That last close is not sent or bumped (`TestOpenBugNothingReplacesAnUndoneCloseThatAnEarlierReleaseSaw`). The peer's signature was only ever in the block, which 5e3de31 did not keep, and which a server need not have once it is undone.
The one transaction that the node can still make is its commitment. To publish that unasked would lock its balance for 720 blocks or more, while the peer still holds the close and sends it. So that is left to the user, whom the alarm tells.
