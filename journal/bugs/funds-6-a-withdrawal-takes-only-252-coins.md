# funds-6: a withdrawal could take only 252 coins

**Found by** the model that tested the wallet. A shop with 600 small deposits could not withdraw half of its balance.

**Cause.** BOLT 2's limit for a splice was applied to every selection.

**Fix.** It is only the default. Withdrawals and openings take as many as a standard transaction holds.

**Test.** `TestAWithdrawalMayHaveMoreInputsThanASplice`.
