# core lead: members that withhold their input signatures in turn use up the others' candidates and the hub's coins

**Found by** the model that tested the core, by reading. It was real on the rig, in two forms.

**How it showed.** Each round that fails at its last step leaves every honest member one more signed candidate, of 16 at most. A batch was halved at every third failure, and each
half took a coin at once. And in a replacement, members that had sat rounds out had room when the others had none, so the next bump dropped the honest ones from a broadcast transaction.

**Fix** (`settlement/split.go`).

- After three such rounds a batch is halved at each further one. Of 300, a member is alone after 12.
- Those halves take one coin in a block, once the wallet is down to half of its pool.
- A channel that withholds in such a roll is a suspect until it has signed a complete transaction. Suspects settle among themselves, so a crowd needs new channels for each attack.
- A settlement that has asked 16 times is not replaced again, unless a block has beaten it. A child still bumps it.

A cap on the halves that hold a coin was tried first. A half that is abandoned frees its place while its coin is still being spent back, so it bounded nothing.

**Tests.** `TestACrowdThatWithholdsInTurnIsSetApart`, `TestACrowdCannotPushTheOthersOutOfABroadcastSettlement`.

**Cost.** During such an attack, an honest member whose half waits long for a coin goes in the next settlement.
