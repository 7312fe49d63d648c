# One set of rules for raising a fee

Five places raised fees: claims, the wallet's own transactions, cooperative closes, refunds and settlements. They had four forms of BIP 125's
rule. Only two asked that a replacement also match the old feerate, so a refund that was heavier than its rival could be refused again.

**One stateful publisher,** as in eclair, would own every unconfirmed transaction. It would live with the wallet in the control group, and a
penalty could then not be bumped while that group had no leader. **One schedule for all** would either make a withdrawal pay like an HTLC, or
the other way round. We built neither.

Package `feebump` is a pure library. It has the arithmetic once, and the schedules and budgets side by side, so that they can be compared.
Each caller still builds and signs its own transaction, and stores its last bid. The tests of `onchain`, `wallet` and `settlement` passed unedited.

The wallet's loans of coins were left as they are. `Granted` and `Overheard` still answer several kinds of question.
