# roll-25: 44 refusals for `missingorspent` in every `harbor.toml`

**Found by** the model that reviewed the [final figures of 0.6.0](../final-figures-0.6.md).

**Cause.** A run at `--scale 0.05` that logged each refused transaction had 34, of four transactions. Each was the last child with which the hub had bumped a settlement's candidate, and a later candidate had replaced that one.
The wallet sends such a child after each block on purpose, since the mempool may have kept its parent. The chain client holds its refusal for two minutes, in case the parent is on its way, and then answers all the repeats at once.
So nothing was lost or late, and the warnings were false.

**Fix** (`wallet/publish.go`). That refusal is expected, and is logged only at the debug level. It still reaches the coordinator.

**Test.** `TestTheChildOfAReplacedTransactionIsRefusedWithoutAWarning`.

**Cost.** A search of the published transactions for each input, once a block.

The other observations that go by this name were not traced.
