# relics-5: a phone that runs for seconds at a time never recalls its coin

Rank 3. **Found by** the model that tested the last fixes. The fix of [joints-6](joints-6-a-suspended-phone-withdraws.md) caused it, and no release has it.

**How it showed.** A phone signed its splice-in first, and its hub vanished. After 576 blocks and 8 spells of 6 s the coin was still reserved, and a cancel was a `conflict`.

**Cause.** The peer's time ended only with a block that the running node saw found. Such a phone may never see one.

**Fix** (`standardCandidate.overdue`). A phone stores the height of the first spell in which the splice was overdue and it saw the chain for 3 s. The peer's time also ends in another such spell, 6 blocks or more later.
That holds for a splice that we have not signed too.

**Wrong first.** The height was not in the stored record, so it worked only for a phone that was suspended. The test's other case showed that.

**Cost.** A hub that takes over 3 s to reach in both spells is given up on. A phone whose spells are all shorter than that still waits.

**Test.** `TestAPhoneThatNeverSeesABlockFoundRecallsItsCoinInASecondRun` fails without the fix.
