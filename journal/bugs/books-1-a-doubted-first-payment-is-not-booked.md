# books-1: a first payment that went by a lost channel is not booked

Found by the simulator. The payee's shard ended a doubted first payment as an ordinary forward, which books only the fee, because the outgoing channel's balance is expected to fall. The books never had that channel.
Only the payer's shard booked the rest, and only for a forward that it had repeated to another, overridden shard.

**Fix.** The payee's shard books every doubted first payment that was paid, also the hub's own, and takes the repeats too. See `TestAFirstPaymentThatWentByALostChannelIsBooked`.
