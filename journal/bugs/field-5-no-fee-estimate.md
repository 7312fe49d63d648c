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

## Given up

A rise that no server reports and that fills no block is missed. The node then has nothing to read it from but its peers, who gain by lying. On a real chain a block with room takes any transaction, so the
case needs miners who leave room and refuse low fees, or is over after three blocks. `TestOpenBugARiseThatNeitherAServerNorABlockShowsIsMissed` shows it.

A second model tried to refute this with the depth of the server's mempool, which would show a rise before three blocks do. A server has no estimate because it has just started or takes no transactions, and then its mempool is as short.
In the open test the rise is in no mempool either. It built nothing.
