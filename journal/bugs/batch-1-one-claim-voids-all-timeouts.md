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

**A hub with one coin** was still held up, however large that coin. We had counted on the wallet to cut pieces for the parts, and had tested the close and the wallet only apart.
With a whole hub, the close kept the only coin, since a transaction that is voided never spends it, so the wallet had nothing to cut. 213 forwards took 246 blocks from their expiry, and their payers wait for 224.

A close that has split its timeouts now returns a large coin that it has used, and the wallet keeps its largest for cutting while the parts outnumber its coins. The same scene takes 168 blocks with a coin of 2,000,000 sat, and 170 with one of 400,000. Nine coins took 166. No timeout is valid for the first 141.
That costs six blocks with no timeout, and the cut's fee, so it is not done in a payer's last 12 blocks. It needs format 10. See `TestAHubWithOneCoinOutlastsAPayeeThatVoidsItsTimeouts`.

**Wrong first.** We meant to wait for a cut only while a timeout was not pressing, but each is from the block in which it is valid. Then the wallet lent the coin whole to the last of the eight needs, which has none behind it.

**What is left.** A hub that keeps no reserve cuts no coins, and nor can one whose wallet has less than twelve times a part's fee (`TestOpenBugAHubWithNoReserveCutsNoCoinForItsTimeouts`).

**The seed itself** still lost the money after the fix, which cut the delay from 21 blocks to 7. The hub had every preimage 75 blocks early, but the payer had no claim window
and its close was censored past the expiry. That is spike-3, which the limit on strangers bounds. The simulator had counted these forwards as given up for their size, and now does not.

**Tests.** `TestAPayeeCannotHoldUpTimeoutsByClaimingOneInEachBlock` and `TestTheLargestTimeoutsGetTheOnlyCoin` failed before the fix.
