# wicket-2: a settlement that is signed again counts the hub's coin twice

Rank 3. **Found by** the model that tested the last fixes of the wallet. It takes an upgrade from 5e3de31.

**How it showed.** One coin of 1,000,000 sat showed as 1,991,448 `pending_sat` until the settlement locked, and its reason said that the mempool had refused its child.

**Cause.** 5e3de31 went on making children for a settlement that it had [dropped](pouch-4-a-settlement-is-dropped-after-two-weeks.md). With no parent in the wallet, such a child did not look superseded, and was counted and sent.

**Fix** (`settlement/resend.go`). Before the members sign again, the wallet forgets the children of the transactions that it lacks.

**Cost.** None. The sum is still double from the upgrade until the next block.

**Test.** `TestTheChildOfASettlementThatTheWalletDroppedIsNotCounted` fails without the fix.
