# bridges-1: in a full mempool, a channel that the hub opens to Core Lightning is dead at once

**Found** by the model that tested clients and connectors, with Core Lightning itself. Rank 3.

**How it showed.** With the market at 30 sat/vB and the mempool's minimum at 12, the channel took no payment and could not be closed by agreement.

**Cause.** The fix of connectors-8 opened at the market's rate and then cut it to 10 sat/vB. That rested on a wrong guess: that Core Lightning judges a rate only at the opening.
It also refuses any cut to under its mempool's minimum, and a cut that is signed is repeated on every connection.

**Fix** (`lowestCut` in `channel/fee.go`). With another implementation than lnd, a cut leaves a quarter and 10 sat/vB over the market. None is made on an estimate that may be stale.
My first fix stopped at the market itself, and bridges-2 showed that to be too low. Four times the market was too high: gauze-2.

**Test.** `TestAChannelToCoreLightningOpensAtTheMarketsRate`. It used to assert the cut, and now follows the rate through six markets.

**Cost.** A channel that was opened in a dear market keeps that fee on its commitment until the market falls, and takes fewer payments at once meanwhile.
