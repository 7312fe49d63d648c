# unlisted-46: a first payment loses its room, and a failover doubles a wait

**Found by** the model that listed the journal's open remarks.

**How it showed, and why.** A hub checked the limit on strangers before it opened a channel, but kept no room. Another stranger could take it, and the payment was then refused on its new channel.
A parked payment's row lacked the channel that its hint named, so after a failover it waited again for its next hint.

**Fix.** An order reserves its amount until its parts are delivered or refused. A parked row has the hinted channel, from format 8 on.

**Test.** `TestAFirstPaymentKeepsItsRoomWhileItsChannelOpens`, `TestAPaymentWaitsOnceThroughAFailover`.

**Cost.** A stranger's order can keep that room for 90 s, but only while a real HTLC waits for it.

**Through a failover.** Leases are not stored, so at first a new leader lost the reservation. The order now stores its amount, from format 8 on, and a new leader counts that with its channels' stakes before its first report.
`TestAFirstPaymentKeepsItsRoomThroughAFailover` fails without that.

The third part of this bug is the price of the fix of relay-6: a payee that has left its hub must write a new invoice.
