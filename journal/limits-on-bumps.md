# What a fee limit means for later bumps

A sweep with a limit of 5,000 sat cost 412,500 ([upkeep-4](bugs/upkeep-4-a-sweep-passes-its-fee-limit.md)). A bump is a child that pays for a whole line of transactions, so the question is whose limit it counts against. Only the last option was built.

| Option | Why not |
| --- | --- |
| Never bump a transaction that has a limit | Most limits have room. It was first used at format 9, which was [plumb-4](bugs/plumb-4-a-limit-before-finalize-stops-all-bumps.md) |
| Cap the family's budget at the sum of its limits | A customer's funding that spends a sweep's change could then not be bumped, and its channel may be in use |
| Charge every ancestor that a bump pays for | The same |
| Charge those that the bump is made for | Chosen. A transaction already pays for its ancestors from its own limit when it is built |

The default limit still bounds only the first fee. It is meant to catch a mistake, and the manual promises bumps of up to a tenth to those who name none. A swap-in's limit is the node's own, and is treated like the default.

The first design missed that a bump is itself bumped when overdue, with a hundredth of the change for its budget, even after its parent is mined. So a bump keeps what its bearers had left.

It also missed that splices need confirmed coins, and so cannot pay for an ancestor by spending its change ([plumb-1](bugs/plumb-1-a-limited-sweep-starves-a-payee.md)). A refused reservation now stands in for that spend. Three other ways were considered and not built:

- Not selling such change does nothing for what was sold before fees rose.
- Having a sweep leave confirmed coins does nothing for a caller's withdrawal, or for a wallet with one coin.
- Bounding the bump by a tenth of what waits would starve small payments.
