# clients-16: `5Msat` is read as 5 msat

**Found by** the model that tested the clients.

**How it showed.** It made an invoice for a billionth of what was meant, and `0sat` one for any amount.

**Cause.** The case was lowered before the unit was read.

**Fix.** Both are refused.

**Tests.** `TestAmountsAreExactOrRefused`, `TestWhatCannotBeMeantIsRefusedBeforeAnyCall`.
