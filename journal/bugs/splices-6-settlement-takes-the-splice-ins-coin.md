# splices-6: each settlement takes the coin that the hub's own splice-in needs

**Found by** the model that tested splices, on a hub with one deposit.

**Cause.** The settlement reserved the only coin for its fee, and the splice-in needed one of its own.

**Fix.** That of wallet-7: the splice-in draws on the settlement's coin. It pays for one input and one output, as it was quoted.

**Test.** `TestAHubWithOneCoinSplicesIn`. **Cost.** None.
