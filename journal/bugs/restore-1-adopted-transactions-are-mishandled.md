# restore-1, restore-3, restore-4 and restore-6: a restored wallet mishandled what it found in the mempool

**Found by** the model that tested the fix of [backups-4](backups-4-a-restored-wallet-replaces-its-own-transactions.md), which brought all four.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| restore-1 | The coin of a CPFP child was in no balance for 2,016 blocks after its close had lost | No closer owned the child, so none said that it had lost | Its coin shows as reserved. In each block the wallet asks whether it has left the mempool and the chain lacks an input, and then spends the coin back |
| restore-3 | A phone that had once been restored lost sight of its change when it restarted during a splice-in | A member never has its settlement, so the search took that for a lost transaction | A shared transaction is not adopted if the present state has reserved all its coins, or is spending them back |
| restore-4 | A withdrawal at a chosen rate was bumped after 3 blocks, and one of `all` from the anchor reserve | It was taken for a transaction of format 4 | It waits 144 blocks. One with no change larger than a coin of the reserve is bumped only on request |
| restore-6 | The output of a bump was in no balance | A child that came before its parent passed for a peer's transaction | The search adopts at its end, parents first. A child of its own change is its own |

**Cost.** An adopted funding also waits 144 blocks for a bump, unless the operator orders one. Each start of a node that was once overridden still searches the mempool.

**Tests.** `TestTheCoinOfAnAdoptedChildComesBackWhenItsParentLoses`, `TestAOnceRestoredMemberDoesNotAdoptItsSettlement`, `TestAnAdoptedWithdrawalKeepsItsRate` and `TestAChildThatIsFoundBeforeItsParentIsAdoptedAsOurs`.
