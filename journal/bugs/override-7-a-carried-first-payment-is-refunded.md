# override-7: a first payment is refunded while a known channel carries it

Found by asking whether the fix of books-1 could book a payment twice. The payer's shard was overridden to before the HTLC was locked in, and offered it again as doubtful. The payee's shard doubted it without looking
at its own channels. If that shard had ever had an override, it refunded the payer once the payee had shown that it had no unknown channel, and the payee could still claim.

**Fix.** A shard doubts no offer that an order or a channel still has. See `TestAFirstPaymentThatAKnownChannelCarriesIsNeitherRefundedNorBookedTwice`.
