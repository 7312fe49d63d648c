# known-23: a first payment whose funding is double-spent must be repaid by hand

**Found** by the authors, and shown by the model that tested the wallet with a second wallet on the hub's seed.

**Cause.** The hub closed the channel and kept only a note of the phone's balance.

**Fix.** The shard stores a debt in the record that ends the channel. When the peer is connected it has a channel opened with that balance, once a minute until it works. The debt
ends when that funding is mined, so a second double spend is made good too. Channels that ended under 5e3de31 are left alone, since their operator may have paid.

**Cost.** The hub pays for another funding. The phone goes on showing the lost channel as closing for 2,016 blocks, since it cannot check the hub's word.

**Tests.** `TestAFirstPaymentWhoseFundingIsLostIsPaidBackOnce`.
