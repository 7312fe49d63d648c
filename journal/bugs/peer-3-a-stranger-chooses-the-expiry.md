# peer-3: a stranger has the hub force-close a sleeping customer's channel

**Found** by the model that tested a hostile peer. It sent a phone 1 msat with 4 blocks left, twice a second. One was signed just after the phone was
suspended, and the hub closed the channel 6 blocks later.

**Cause.** The hub forwarded with as few as 4 blocks, whoever the payee was.

**Fix** (`shard/shortexpiry.go`). A member is sent what its invoices ask for: 144 blocks, or 40 if it lacks the feature that came in the same release as the 144.
No invoice is affected, since the phone would refuse less itself.

A keysend from c30e0fd has 46 blocks, and must still arrive. So 8 forwards in 144 blocks may have from 40 to 144. Each waits for the answer to a
new ping, so a phone that is already suspended never gets one. What is left is a phone that is suspended within one round trip of one of those 8 pings, and
then stays out of reach for 42 blocks. The count is in memory, and a failover starts it again.

**Tests.** `TestAStrangersExpiryDoesNotCloseASleepersChannel`, `TestAPhoneIsSentFewForwardsWithLessThanItAsksFor`.

**Cost.** A ninth short keysend in a day fails as `unavailable`, and a stranger can use the eight up. Each costs a round trip.

**Considered and dropped.**

- *Never close for dust, and refund it at our own risk.* A stranger's HTLC is refunded whatever its size, so it would send 1,000 sat instead. And a payee that
  claims afterwards could repeat that for ever, unless the hub closed after all.
- *Allow short forwards until the phone refuses one.* Keysends of 1 msat succeed, and cost a stranger only the fee.

A phone that no wake reaches for the whole 144 blocks still loses its channel to an HTLC, whoever sent it. So does a peer that is not spliced, after as few as 4:
the hub cannot know what its invoices ask for, and takes it for a server.

**Wrong guess.** "Heard in this Step" does not mean that a probe was answered: input may be older than the forward. The release of a parked payment does.
