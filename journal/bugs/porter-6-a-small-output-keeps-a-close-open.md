# porter-6: a small output kept a force-close open for months

**Found by** the model that attacked this round's fixes. It is a regression of the fix of [claims-3](claims-3-two-spikes-burn-half-a-balance.md), and 0.4.0 does not have it.

**How it showed.** A hub force-closed with a forward of 1,500 sat, which is not worth its timeout at 5 sat/vB. Blocks then came 300 at a time. After 4,900 the channel was still `force_closing`, and counted in `spliced_payee_stake_sat`.

**Cause.** One stored height served two waits: that for which a patient fee limit doubles, and the 1,008 blocks after which a small output is given up. The fix of claims-3 moved it forward over the blocks that the node had not watched, and meant only the first.
So a gap counted for 18 blocks in the second too, and a phone that runs once a day needs 56 days. A node that acts on every block is not affected.

**Fix.** `Waiting` again keeps the first sight of a dear market, and the fee limit counts from a height of its own, `DearSince`, which is stored from format 8.

**Test.** `TestASmallOutputIsGivenUpOnTimeHoweverBlocksArrive`.

**Cost.** As in 0.4.0, two runs 1,008 blocks apart that both find a dear market give up an output, though fees may have been low between them. That touches only one whose claim at 10 sat/vB would cost over half of it.

**A wrong guess.** The report suspected that `abandonAt` and `claim` disagree on what is worth spending. The same close ends on time if blocks come one by one.

**A second cause.** In the report's second scene, 8,000 sat still counted in `spliced_payee_stake_sat` about 2,750 blocks after the closes. A lost forward counted for as long as its close was on record.
The hub had published those commitments, so that lasted until 100 blocks after the sweep of its balance, which itself waits 2,016. It now stops counting 2,016 blocks after the close, once it has expired (`TestALostForwardStopsCountingWhileOurBalanceStillWaits`).
