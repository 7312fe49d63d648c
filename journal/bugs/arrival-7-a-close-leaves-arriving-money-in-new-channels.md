# arrival-7: a close to an address left arriving money in new channels

Found by the model that tested a wallet's life.

**How it showed.** The address got 345,000 sat of 939,000, and the user had two new channels.

**Cause.** A close waits only for the splice that is signed. Each push behind that became a debt with a channel of its own.

**Fix.** A wallet's cooperative close is `unavailable` while a payment waits for its splice. To have it wait instead, both ends would have to begin splices on a closing channel, which no hub of 0.6.0 does.

The hub's cooperative close is refused in the same way.

**Test.** `TestACloseIsRefusedWhilePaymentsWaitToBeSplicedIn` and `TestAHubsCloseIsRefusedWhilePaymentsWaitToBeSplicedIn`.

**Cost.** The caller must repeat the call. If the hub never delivers, only a forced close ends the channel.

**What is left.** A force-close still pays each such payment by a new channel (`TestOpenBugAForceCloseOpensAChannelForEachPaymentThatWaits`). We did not build one channel for all.
A restored hub knows that it has paid a debt by a mark in that funding's capacity, and a funding has room for one mark. It would pay the other debts again.
