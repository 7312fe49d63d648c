# peer-5: a peer's splice with an invented coin fills the wallet's balance

**Found by** the model that played a dishonest peer.

**How it showed.** A splice whose input was on no chain paid 1,000 BTC to an address of the hub's. The wallet showed it as pending, made no reserve for closes, and accepted a splice-in of 500 BTC.

**Cause.** The wallet counted every output to its own scripts of any transaction that it published.

**Fix** (`wallet/shared.go`). A splice is published with the list of outputs that we added, and only those count before it is mined. Checking the coins would not do: a real one can be time-locked.
A record of an earlier release has no list, and counts for nothing if it spends a peer's coin.

**Test.** `TestWhatAPeersSplicePaysTheWalletCountsOnlyOnceMined`. **Cost.** Our own change in such an older splice shows only once it is mined.
