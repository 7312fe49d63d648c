# wallet-2: a chain server that returns on another network is followed

**Found by** the model that tested the wallet.

**How it showed.** The whole hub read 1,000 foreign blocks, gave back a payment that was paid, and stayed blind.

**Cause.** The first block was checked only at the start.

**Fix.** It is asked for in the same round trip as the header of every new tip. A server that fails that is silent, and is left.

**Tests.** `TestAServerThatComesBackOnAnotherNetworkIsNotFollowed`.

**Cost.** One more call in a batch for each block.

**What an upgrade cannot mend.** A node that has already read foreign blocks does not mend itself. Its records look just like those of a node whose server is behind, and it
has acted on the heights.
