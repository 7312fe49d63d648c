# porter-6: a small output kept a force-close open for months

**Found by** the model that attacked this round's fixes. It is a regression of the fix of [claims-3](claims-3-two-spikes-burn-half-a-balance.md), and 0.4.0 does not have it.

**How it showed.** A hub force-closed with a forward of 1,500 sat, which is not worth its timeout at 5 sat/vB. Blocks then came 300 at a time. After 4,900 the channel was still `force_closing`, and counted in `spliced_payee_stake_sat`.

**Cause.** One stored height served two waits: that for which a patient fee limit doubles, and the 1,008 blocks after which a small output is given up. The fix of claims-3 moved it forward over the blocks that the node had not watched, and meant only the first.
So a gap counted for 18 blocks in the second too, and a phone that runs once a day needs 56 days. A node that acts on every block is not affected.

**Fix.** It is open.

**Test.** `TestOpenBugASmallOutputIsGivenUpOnTimeHoweverBlocksArrive`.
