# closes-9: once a close is asked for, the commitment stops following the market

**Found by** the model that tested closes.

**How it showed.** A phone with no coin held 200,000 sat in a closing channel while the market went from 5 to 13 sat/vB. The commitment stayed at 10, and was not mined by the expiry.

**Cause.** No `update_fee` was sent from the request to close on, though BOLT 2 forbids it only once the channel is empty.

**Fix.** The opener stops only when a `shutdown` has gone either way and no HTLC is in flight (`Channel.setsFee`). So a close that waits for a splice follows the market too.

**Test.** `TestAClosingChannelFollowsTheMarketUntilItIsEmpty`. **Cost.** None found.
