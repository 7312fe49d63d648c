# marrow-4: a held payment is not delivered over the payee's other channel, if its own is force-closed during the hold

**Found by** the model that tested the core, on the real programs.

**How it showed.** The hub held a payment for a phone that was away, and force-closed the channel that the invoice named. The phone came back with its other channel, and the payer waited the whole 20 s for `peer_offline`.

**Cause.** A held payment was tied to one channel, and only that channel's return released it.

**Fix** (`shard/park.go`). Any channel of the payee releases a payment whose own channel is no longer open.

**Test.** `TestAHeldPaymentTakesThePayeesOtherChannelIfItsOwnIsForceClosed`. **Cost.** None.
