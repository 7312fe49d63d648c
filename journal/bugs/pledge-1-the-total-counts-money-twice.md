# pledge-1: for a moment, the total counted money twice or not at all

Found by the model that judged a record of calls against the promises.

**How it showed.** Single readings were off by the whole of a splice or an opening.

**Cause.** The wallet and the shard were read at their own moments, and each learns of a move in a step of its own. An opening counted from its peer's signature, while the wallet still had its coins.

**Fix.** Both answers carry an `op.Cut`: the block, and the counts of letters each way. `Node.holdings` reads again until they are equal. An opening counts once the wallet has its transaction.

**Test.** `TestTheWalletAndTheShardAreReadUntilTheyAgree` and `TestTheTotalCountsAnOpeningOnlyOnceTheWalletHasPaidForIt`.

**Cost.** A phone's balance waits for a letter that is on its way, for 3 s at most, and is then `stale`. A hub's balance is still read at several moments.
