# light-3: a light restore never ends if the wallet's transactions pass 64 MB

A session with an Electrum server proves all of a reader's unread transactions before it delivers the first block, and may hold 64 MB of them. With more, each session ends
as oversized and the next begins again. Past 32 MB it also leaves out the scripts that have over four transactions, as it does in a flood. A settlement of 300 members has
about 275 kB, so a merchant's wallet can get there honestly. On the real programs, a restore of 24 deposits of 3 MB each found no coin.

It is open. The search would have to prove a window of blocks at a time. That conflicts with the defence against floods, which proves short histories first whatever
their height, so that a flood cannot hold back a revoked commitment. The coins stay on chain, and a restore with a Bitcoin node finds them.

A phone that reads the same transactions as they are mined is not affected, because its session forgets those that have been read.

Test: `TestOpenBugAHistoryThatASessionCannotHoldIsNeverRead`.
