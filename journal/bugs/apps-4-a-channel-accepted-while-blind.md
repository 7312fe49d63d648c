# apps-4: a channel that is accepted while the chain server is down is dropped in the catch-up

**Found by** the model that tested the clients.

**How it showed.** A wallet that had last read a block 2,100 blocks earlier accepted a channel. While it caught up it gave the channel up as never funded, and the hub force-closed.

**Cause.** The 2,016 blocks counted from the last height that the node knew.

**Fix.** Such an opening is `Undated`: its start moves on with each block until the node has caught up, or finds the funding. The alarms of a bought channel count from the same height.

**Test.** `TestAChannelAcceptedWhileBlindOutlastsTheCatchUp`. **Cost.** None found.
