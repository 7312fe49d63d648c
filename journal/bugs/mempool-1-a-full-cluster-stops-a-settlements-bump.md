# mempool-1: a full cluster stops a settlement's automatic bump

**Open.** Found by reading Bitcoin Core 31's rules, and shown by `TestOpenBugAFullClusterStopsASettlementsAutomaticBump`.

A cluster has at most 64 transactions. The payees of a settlement's splice-outs can fill it, even honestly, and the hub's CPFP child is then refused after every block.
The limit of 25 descendants did the same before 31, apart from the carve-out. A replacement by the operator works, as the test also shows.

**Not tried:** replacing automatically once a child is refused. That pauses every member unasked, uses up one of its candidates, and evicts the payees' transactions.
It also needs their fees, which the coordinator does not read, to know whether the replacement can win.
