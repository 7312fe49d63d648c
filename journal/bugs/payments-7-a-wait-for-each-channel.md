# payments-7: a sleeping payee is waited for once for each of its channels

**Found** by the model that tested payments: with three channels, `peer_offline` came after 60 s and three wakes.

**Cause.** The payer tries each hint, and the hub held the payment anew for each.

**Fix** (`shard/park.go`). For 10 s after a hold has run out, the hub does not hold the same payment for another channel of that peer. A new attempt begins with the first channel, so it waits and wakes again.

**Test.** `TestAPaymentWaitsOnceForAPayeeWithSeveralChannels`. **Cost.** None. The note is in memory, so a failover between two routes costs one more wait.

**Considered.** Having the payer skip the other routes, as suggested. That helps no other program's payer, and one channel may be offline while the next would carry the payment.
