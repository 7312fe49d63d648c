# gauze-4: with quick blocks, a splice that Core Lightning refuses still keeps the channel offline

Rank 4. **Found by** the model that tested the fix of [bridges-4](bridges-4-a-cheap-splice-keeps-the-channel-offline.md).

**How it showed.** A block came within 10 s of the peer's warning, and the channel was then offline for over 100 s.

**Cause.** The warning still counted as a dispute. The next block's try came before that was forgotten, so the waits grew.

**Fix** (`Channel.Warned`). A warning that is taken as the refusal of our proposal is no dispute. The wait for a block bounds those tries.

**Cost.** None.

**Test.** `TestQuickBlocksDoNotMakeADisputeOfARefusedSplice` fails without the fix.
