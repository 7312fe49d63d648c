# sim-2: a first payment fails for good when the channel that it waits on closes

**Found by** the simulator, in one seed of 1,500 in corners.

**How it showed.** An invoice had ordered a channel, and its payee had an older one with room. The payment waited there for the sleeping phone, and the hub's operator closed that channel.
The payer was told `no_route`, which is final, though a repeat opens the ordered channel and pays.

**Cause.** Once handed to a channel, the offer was refused like any forward that names it.

**Fix.** Such an offer is refused as `unavailable`.

**Test.** `TestAFirstPaymentWhoseChannelClosesUnderItCanBeRepeated`.

**Wrong guess.** The first scene cut the phone's link. That payment is held, not probing, and ends as `peer_offline` with or without the fix.
