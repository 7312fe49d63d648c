# known-1: after a restore, a reused keysend key sends an HTLC whose preimage the hub already knows

**Found** when the API was designed ([api.md](../api.md)), and shown by the model that tested payments.

**Cause.** The preimage came from the seed and the key alone. A restored node has the seed, and has forgotten which keys it used.

**Fix.** A random salt is stored with the key's binding, and goes into the preimage. A node that has lost the key has lost the salt. Keys of format 5 have
no salt and keep their hash, so a repeat across the upgrade is still a repeat.

**Not taken.** Mixing in the payee and the amount leaves the same order, sent again, open to theft.

**Cost.** A keysend always takes two flushes, and `GetPayment` by key two requests. After a restore an honest payee no longer refuses the repeat of a forgotten
key: it is a new payment, as the repeat of a forgotten withdrawal is.

**Tests.** `TestAKeysendKeepsItsHashUntilItsKeyIsForgotten`, which replaces a test that asserted the bug, and `TestAKeysendOfFormat5IsNotPaidAgain`.
