# pouch-3: after a reorg, a restored node shows nothing and has no doubt

Rank 3. **Found by** the model that tested the chain and the wallet.

**How it showed.** A reorg of one block took out the hub's commitment, in a dearer market. A phone restored from its seed showed 0 sat, no channel and an empty `incomplete`, for as long as the commitment waited.

**Cause.** A stand-in lowered its peer's count of open channels at one confirmation, and nothing raised it again.

**Fix** (`shard/displaced.go`). A stand-in whose commitment is in no block is a doubt, unless another commitment on its funding is mined. If it ends like that, after 100 blocks, its channel counts as open again, and its
unexplained output is dropped. Two stand-ins for one funding lower the count once. The doubt is worked out from stored state, so an upgraded node has it at once.

**A cooperative close** has no stand-in: it is only a coin of the wallet, and the finder saw the same silence once. So a restored wallet doubts while a coin that it did not send itself is undone (`wallet/doubts.go`,
`TestARestoredWalletDoubtsWhileAReorgKeepsACoinOut`, which fails without it). At first that doubt ended after 144 blocks, even if the close still waited. From then on the wallet now asks the chain at each block,
and doubts for as long as the coin's transaction has one input, and that is an unspent P2WSH output (`TestARestoredWalletDoubtsForAsLongAsItsCloseCanBeMined`). An undone deposit of that shape keeps the doubt too.
My first version went by `Wallet.Restored`, which is true after any restart.

**Not taken.** Keeping the stand-in until its funding is spent. One from an earlier release may have missed that spend, and would doubt for ever.

**Cost.** If the replacement pays us nothing, the doubt lasts for those 100 blocks and until the peer next connects.

**Tests.** `TestARestoredPhoneDoubtsWhileAReorgKeepsItsCommitmentOut` fails without the fix. `TestARestoredPhoneDoesNotWaitForACommitmentThatARivalHasReplaced` guards against doubting too much. The finder's script and its control pass.
