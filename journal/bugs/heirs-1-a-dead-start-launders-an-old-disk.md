# heirs-1: a start that dies makes a rolled-back disk pass for intact

**Found by** the model that tested the fix of [quorum-1](quorum-1-any-start-wipes-the-last-word.md). One disk was rolled back beside a silent machine, and its first start was killed, or failed on a flush. The second start
helped to elect a leader, and 20 confirmed invoices were `not_found`.

**Cause.** The log began a new segment before it was compared with the last word. A start that died in between left a log that ended past the word's position.

**Fix** (`wal.OpenAfter`, `lastword.Read`). The comparison comes before the segment. If it fails, the page is voided at once. That is a write to memory, so it needs no sound disk.

**Tests.** `TestEveryDiskButTheLastHasGoneBack/after_starts_on_it_that_died`, which fails if the page is not voided, and `TestAStartThatDiesLeavesACurrentDiskIntact`. The finder's script passes both ways, with its control.
