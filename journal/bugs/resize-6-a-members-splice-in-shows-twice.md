# resize-6: a member's balance showed a splice-in twice

**Found by** the model that tested resizing. It showed 2,400,000 sat of 1,500,000 until the settlement was mined.

**Cause.** A member never has the whole transaction, so its wallet kept the coin as reserved while the channel showed the amount as pending.

**Fix.** The channel names the coins and their change. The balance counts them as sent for as long as the wallet still lists them, so the order in which the two read a block does not matter.

A member's splice-out to its own wallet was in no balance for the same time. The channel names that too, and it counts as pending until the wallet has a coin of that transaction.

**Cost.** A node that is not a hub asks its shards for each reading of the wallet.

**Test.** `TestAMembersSpliceInShowsOnce` and `TestAMembersSpliceOutToItsWalletShowsOnce`.
