# tolls-6: the change of a deposit that is gone counts as money

**Found by** the model that tested the fix of pouch-5. It takes a deep reorg, which is outside the promises.

**How it showed.** A reorg of 7 double-spent a deposit that a final withdrawal had spent. A wallet of 1,000,000 sat showed 7,999,296, and a withdrawal of 5,000,000 was `busy`, not `insufficient_funds`.

**Cause.** pouch-6's fix publishes the undone withdrawal again, and the wallet counted its change without asking whether its inputs were still on the chain. One that had never been mined had the same fault.

**Fix.** A transaction is `unfunded` while it spends a coin that a reorg has taken and that no published transaction makes. It is still broadcast, but it and its descendants are not counted or listed, and their change is not spent.

**Cost.** If the deposit only waits in the mempool, the withdrawal too is missing from the balance and the list until the deposit is mined again.

**A second fix.** The record of such a coin lasted 144 blocks, after which a splice's change counted again. It is now kept for as long as a published transaction spends it, and looked up after 2,016 blocks as a stranger's input is.

**Tests.** `TestTheChangeOfADepositThatIsGoneIsNoMoney`, `TestASharedTransactionNeverCountsADepositThatIsLongGone`.
