# unlisted-3: a payee made a hub pay half of its timeouts to the miners

The manual admitted it. The model that tested old fixes showed it on the real programs.

**How it showed.** A payee claimed one of 130 expired HTLCs in each block. Each claim voided the hub's batch of timeouts, and the hub paid 721,680 sat in a flat market.

**Cause.** `turn.raise` doubled a bid for every block that lacked it, and the next batch also outbid a transaction that had left every mempool.

**Fix.** A spend of one of its HTLCs marks a batch's bid as void. The next batch replaces nothing, and that block raises nothing toward the deadline. In the incoming HTLC's last blocks it does, since the whole forward is then at stake.

**Test.** `TestVoidedTimeoutsNeverPayOverTwiceAFlatMarket`.

**What was rejected.** Starting again from the estimate at each claim would let the payee keep a needed raise from ever happening. The rate is kept.

**Cost.** If the estimate is too low while a payee voids every batch, the rate rises only in the last blocks.
