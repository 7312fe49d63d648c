# wallet-7: each sale of capacity takes a whole coin

**Found by** the model that tested the wallet: a hub with 20 BTC in 16 coins sold 15 of 60 in a settlement, and 30 failed in the end.

**Cause.** Each of the hub's shares reserved coins of its own.

**Fix** (`settlement/draw.go`). The hub's share brings none. It *draws* on the settlement's coins, which have one change, cut into as many pieces as were spent. The channel asks the coordinator before it calls the roll, as it asked the wallet,
so a draw that cannot be funded costs the member's own request nothing. The coordinator reserves as much again as has been drawn, so hundreds need few coins.

The wallet cannot see that a draw has been paid, so a request's earmark ends when it is signed and returns if it is queued again. Stored parts that have coins work as before.

**Tests.** `TestSalesShareTheSettlementsCoins`, `TestSalesThatTheHubCannotFundCostTheOthersNothing`, `TestWhatASettlementPaysIsNotKeptTwice`.

**Cost.** A sale's input and change are the settlement's, so they count toward its budget and are booked as its fee. In all the hub pays less.
