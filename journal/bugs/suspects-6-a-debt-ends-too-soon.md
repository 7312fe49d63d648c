# suspects-6 and suspects-26: a debt ended at one confirmation, and woke nobody

**Found by** the model that followed up the other testers' leads. A reorg of one block with a double spend left a customer unpaid. A sleeping phone that was owed a channel got no wake.

**Cause.** `tickDebts` discharged a debt as soon as its channel was in a block, and only waited for an absent peer.

**Fix.** A debt lasts until its channel's funding is final. While its peer is away it raises `splice` wakes, at the doubling intervals of a push.

**Test.** `TestADebtOutlastsTheFirstConfirmationOfItsChannel` and `TestAPhoneThatIsOwedAChannelIsWoken`.
