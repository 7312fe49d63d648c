# bolts-5: three requests a second stopped a wallet's offers

Found by the model that tested offers and addresses.

**How it showed.** At that rate from a stranger, every honest payment to the wallet's offers failed after 30 s.

**Cause.** Each new introduction node cost the wallet a question, which counted as ten messages, so the hub dropped most. Each dropped one held one of eight servers for 10 s.

**Fix.** Questions have a rate of their own on the link, as high as that of messages, so a wallet can ask the way for each request that it is sent. A reply waits for its route outside the servers. The first part also mends wallets of 0.6.0. [Sharing the rates of onion messages](../sharing-onion-messages.md) has the options.

**Test.** `TestRepliesThatWaitForARouteHoldUpNoOthers`, with a hub that answers and one that does not.

**Cost.** One link can cause ten searches a second, where it could cause one. The machine's bound is as before.
