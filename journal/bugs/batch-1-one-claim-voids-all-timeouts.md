# batch-1: a payee holds up all timeouts by claiming one HTLC in each block

**Found** by a fresh seed of the simulator (930297, `thieving-peers`, at 6719a2dc). The hub lost 110,224 sat of forwards on one channel.

**Cause.** All HTLC-timeouts of one expiry shared a transaction, to save coins. The payee's miner took one small HTLC in each block, which voided that
transaction each time. With 22 HTLCs the delay was 21 blocks. With 483 it passes any
expiry delta by itself, and a large HTLC can hide among the small ones.

**Fix** (`onchain/split.go`). After two blocks with such a claim, the rest are split into at most 8 parts of at least 4 HTLCs, by amount. The parts follow from
the chain alone, so nothing new is stored, and a reorg undoes the split.

**Options that we did not build.** Splitting from the start takes 8 coins for every honest close. Doubling the parts at each voiding ends the attack in 9 blocks, but needs
hundreds of coins. Dealing the open HTLCs afresh in each block keeps the parts even, but then our own parts conflict in the mempool. Splitting the successes
gains nothing: once the payer can contest one of them, it can take them all at once.

**What is left.** Each coin decides at least one HTLC a block. A hub with fewer than four free coins can still be held up past its delta by 483 HTLCs, though only for the smallest.

**The seed itself** still lost the money after the fix, which cut the delay from 21 blocks to 7. The hub had every preimage 75 blocks early, but the payer had no claim window
and its close was censored past the expiry. That is spike-3, which the limit on strangers bounds. The simulator had counted these forwards as given up for their size, and now does not.

**Tests.** `TestAPayeeCannotHoldUpTimeoutsByClaimingOneInEachBlock` and `TestTheLargestTimeoutsGetTheOnlyCoin` failed before the fix.
