# ops-8: what c30e0fd sent, and is unmined at the upgrade, can never be bumped

**Found** by the model that tested the operator's tools.

**Cause.** Format 4 does not mark the wallet's own transactions.

**Fix.** One that pays others from the wallet's coins alone is taken for its own when it is loaded.

**Cost.** Its caller's choice of rate is not known, so it is bumped after 3 blocks.

**Tests.** `TestAWithdrawalOfFormat4IsBumped`.
