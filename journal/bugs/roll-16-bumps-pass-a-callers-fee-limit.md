# roll-16: automatic bumps pass a caller's fee limit

Found by the model that reviewed the known issues. It has the cause, the fix and the tests of [upkeep-4](upkeep-4-a-sweep-passes-its-fee-limit.md).

Its other half stands: a close to an address has no output of the node's, and so cannot be bumped. The manual says that.
