# light-3: a light restore never ends if the wallet's transactions pass 64 MB

A session with an Electrum server proves all of a reader's unread transactions before it delivers the first block, and may hold 64 MB of them. With more, each session ends
as oversized and the next begins again. Past 32 MB it also leaves out the scripts that have over four transactions, as it does in a flood. A settlement of 300 members has
about 275 kB, so a merchant's wallet can get there honestly. On the real programs, a restore of 24 deposits of 3 MB each found no coin.

It is fixed. A pass proves in the chain's order, and past 16 MB it ends with a whole block. The next goes on once the reader has that window. That seemed to conflict with the defence against floods, which puts
long histories last. But only a reader with a channel has a deadline, and the wallet is a reader of its own, so only the former keeps that order.

Test: `TestAHistoryThatASessionCannotHoldIsReadInWindows`.

The first version of that test had only one server. A second reader put back the other, and it failed: a pass that began before the reader had finished a window added one more block to it each time. That is mended.
