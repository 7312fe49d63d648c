# upkeep-4: a sweep pays far more than its fee limit

Found by the model that tested the operator's tools. Fees rose after a sweep with a limit of 5,000 sat, and the wallet bumped it for 412,500.

**Cause.** A fee limit was checked when a transaction was built, and then forgotten. Unasked bumps had only the family's budget, a tenth of what it pays out. roll-16 is the same for a caller's withdrawal or opening.

**Fix.** The wallet stores what a named limit leaves (`own.Headroom`, format 10), and `wallet/bumplimit.go` charges each bump to the transactions that it is made for. A bump inherits what they have left, since it may be overdue after they are mined. See [the design](../limits-on-bumps.md).

A transaction that 0.6.0 left unconfirmed has no stored limit, and is bumped as before.

**Tests.** `protocol/wallet/bumplimit_test.go` and `groups/control/bumplimit_test.go`.

**Cost.** A transaction with a tight limit, and its change, wait until fees fall, the operator bumps it or a splice needs the change. The log says so in each block. Openings with a limit no longer share a transaction with those that have none.
