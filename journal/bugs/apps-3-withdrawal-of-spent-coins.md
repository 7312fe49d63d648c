# apps-3: a blind node answers `Withdraw` with coins that are long gone, and its key repeats that

**Found** by the model that tested apps, with a seed restore beside a syncing server.

**Cause.** The wallet never asked whether it had read the chain, and a withdrawal's record never heard of its transaction's end.

**Fix.** A new withdrawal or opening is `unavailable` while the node is blind, and either was restored or knows of blocks that it cannot read. A key whose transaction has lost a coin
for good answers `rejected`.

**Cost.** A restored node makes no withdrawal while its chain server is down.

**Tests.** `TestARestoredNodeThatCannotReadTheChainSpendsNothing`, `TestTheKeyOfAWithdrawalThatHasLostItsCoinSaysSo`.
