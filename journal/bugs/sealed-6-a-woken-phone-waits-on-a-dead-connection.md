# sealed-6: a woken phone waits 10 s on a dead connection to its vault

Found by the model that tested the vault. A phone that woke on a new network missed a payment, since its hub is dialled only after its vault has answered.

**Cause.** The vault's, the tower's and the marks' clients each had their own rule for a kept connection, and only the tower's suspected it.

**Fix.** All three call `link.Dialer.Call`, which repeats a call once on a new connection if the kept one fails or is silent. See [the design](../kept-connections.md).

**Tests.** `keeper/link/kept_test.go`.

**Cost.** The first call that takes 1.5 s longer than the one before it is sent twice.
