# connectors-10: a cooperative close is forced if Core Lightning owns 354 to 545 sat

**Found by** the model that tested the connectors.

**How it showed.** The peer could not verify our offer, and failed the channel.

**Cause.** We signed with our dust limit of 354 sat. It takes only a transaction without the outputs under its own, 546.

**Fix.** Our offers go by the higher of the two, for both outputs.

**Test.** `TestACloseHasNoOutputUnderThePeersDustLimit`. **Cost.** Up to 545 sat of ours go to the fee, if that is all that we have left.
