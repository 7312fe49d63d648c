# field-5: a server with no fee estimate stays in use

**Found by** the model that replayed other projects' reports.

**How it showed.** A hub priced at 10 sat/vB in a market of 60 beside a fallback that knew. Another kept 5 in a market of 120, and could pay no phone.

**Cause.** Only the active server was asked, and its failure was logged at debug level.

**Fix** (`chain/market.go`). A node takes the first that it can have of: its server's estimate, a fallback's, the median of the other machines', the lowest mean rate of the last three blocks if all were full,
and its last rate. With no estimate it warns, and prepays a phone's claim by that phone's estimate, within the channel's limit on fees.

**Tests,** which fail without it: `TestAMissingEstimateComesFromAFallback`, `TestAMissingEstimateComesFromTheOtherMachines`, `TestAMissingEstimateIsGuessedFromFullBlocks` and
`TestAHubWithNoEstimatePaysAPhoneAfterARise`. Both scripts pass.

**Cost.** One number in each report. An idle phone tells its estimate only when spoken to, so the first payment after a rise is `busy` and its retry is paid. Having all tell at each block would make a hub sign for every channel at once. A phone that lies to a hub with no estimate can have more of its own payment prepaid as a fee.

**Not chosen.** The mempool's minimum, which stays at the floor until the mempool is full. One block's rate, since a miner can pay itself any fee.

## The mempool

The guess lagged a rise by three blocks. A node with no estimate now also reads its server's mempool, and pays at least the rate that is one block deep in it (`chain/backlog.go`).
`TestAMissingEstimateFollowsAMempoolThatIsOverABlockDeep` fails without that. It costs two calls in every 60 polls, only while there is no estimate. A mempool of over 30,000 transactions is not read, since describing it would stall the server.
It was written from Bitcoin Core's documented answer, and its test uses the lab's server.

## No fix is possible for the rest

A rise that is in no estimate, no block and no mempool gives the node the same answers to every call as a calm market does. It would have to raise its rate in one and not in the other. Its peers could tell it, but they gain by lying.
`TestOpenBugARiseThatNeitherAServerNorABlockShowsIsMissed` shows it.
