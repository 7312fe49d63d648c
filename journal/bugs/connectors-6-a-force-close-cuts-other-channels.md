# connectors-6: one force-close with Core Lightning takes its other channels offline

**Found by** the model that tested the connectors.

**How it showed.** Until the close was 3 deep, every connection ended at once.

**Cause.** We began each with `channel_reestablish` and `error` for the closing channel, and Core Lightning hangs up on any message about a channel that it knows to be closing.

**Fix.** To another implementation we say both only in answer to its own `channel_reestablish`, which it sends just while it takes the channel for open (`Channel.greetBack`).

**Test.** `TestAClosingChannelDoesNotCostCoreLightningItsConnection`. **Cost.** Half a round trip.
