# plumb-1: a sweep that its fee limit holds up keeps a payment from its payee

Found by the model that tested the fix of [upkeep-4](upkeep-4-a-sweep-passes-its-fee-limit.md), which caused it. Nearly all of a hub's money was the change of a sweep, and fees rose. The hub collected a payment that needed a splice, and had not delivered it 220 blocks later.

**Cause.** The hub sells its unconfirmed change, and a settlement needs confirmed coins. The limit refused the bump for good.

**Fix.** What waits for the change bears the bump. The wallet notes each reservation that it refuses. If only the output of an overdue transaction can meet one, the next block bumps that transaction within its family's budget, whatever its limit has left. See [the design](../limits-on-bumps.md).

**Tests.** The three about reservations in `protocol/wallet/bumplimit_test.go`.

**Cost.** The splice waits for about five blocks. Any splice that lacks coins can cause such a bump, a small sale and a treasury rule's top-up too. The simulator has no rule for this.
