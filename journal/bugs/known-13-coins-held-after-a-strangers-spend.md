# known-13: the wallet holds coins for 2,016 blocks after a stranger's input was spent

**Known** from the journal. Two readings found no case, and the rig then showed one.

**How it showed.** A peer let us sign a standard splice, had its own coin spent in a block, and only then sent its signatures. The channel saw that the splice was dead and freed our request. The wallet still held our coin.

**Cause.** The wallet learns of a conflict only from blocks after it is given the transaction. The readings were wrong because the channel used to hold the coin too, which [splices-1](splices-1-vanished-peer-holds-our-coin.md) ended.

**Fix.** The channel names a dead candidate to the wallet. A peer's coin that was spent before even the channel watched is never seen in the chain, so our coins are [recalled](known-14-a-peer-pins-or-keeps-open-a-splice.md) after 144 blocks.

**Tests.** `TestTheWalletHoldsNoCoinForASpliceThatLostBeforeItWasSigned`, `TestACoinIsRecalledFromASpliceWhosePeersCoinIsGone`.
