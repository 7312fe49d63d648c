# arrival-7: a close to an address left arriving money in new channels

Found by the model that tested a wallet's life.

**How it showed.** The address got 345,000 sat of 939,000, and the user had two new channels.

**Cause.** A close waits only for the splice that is signed. Each push behind that became a debt with a channel of its own.

**Fix.** A wallet's cooperative close is `unavailable` while a payment waits for its splice. To have it wait instead, both ends would have to begin splices on a closing channel, which no hub of 0.6.0 does.

**Test.** `TestACloseIsRefusedWhilePaymentsWaitToBeSplicedIn`.

**Cost.** The app must repeat the call. If the hub never delivers, only a forced close ends the channel. A close by the hub still pays each such payment by a new channel.
