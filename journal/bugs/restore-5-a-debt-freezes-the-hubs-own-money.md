# restore-5: a small debt froze the hub's own money

**Found by** the model that tested the fix of [push-2](resize-2-anchors-are-cut-from-a-customers-money.md). A customer that was owed 8,000 sat never returned, and the hub could not withdraw 249,661 sat.

**Cause.** The earmark was the whole capacity of the repaying channel, with the spare room that a sale gets.

**Fix.** For 2,016 blocks it is the smallest channel that can pay the debt, and after that only the debt, each with a fee. If the wallet cannot fund the spare room, the channel is opened without it.
To keep only the debt from the start would let the hub spend the margin that any channel needs, and a peer that was back within the hour would wait for a deposit.

**Cost.** A peer that returns after two weeks can wait for that deposit.

**Test.** `TestTheHubsOwnMoneyIsNotKeptForGoodWithADebt`.
