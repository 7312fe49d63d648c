# seeds-27020255: an overridden relay forgets parts that were paid over a channel which has moved

Found by the simulator: `splicelab sim --corner trampoline --seed 27020255`, at 5a934998. **The seed still fails.**

**How it showed.** The hub's export had an `unknown` row of -326,896,292 msat, and it booked a `gain` of 326,729,926 msat for a payment that its payee had taken whole. Payer and payee had the right statuses, and the hub sent no refund.

**Cause,** as read from the trace. Three parts of a trampoline payment, which add up to that row, were paid over a channel on the relay's own shard. The channel moved to another shard 50 ms later, and the first was then taken back to before the parts.
The channel kept its lower balance, but the relay learned again only of its other three parts. It was unsure of the rest, so it kept that as a gain and did not return it.

**Judgement.** Both rows are what the manual says of an override, in [payments](../../docs/internals/payments.md) and [the export](../../docs/internals/export.md). They cancel but for those parts' routing fees.
`network.checkBooks` allows for the forwarding fees that such a shard loses, and not for the parts that it had paid.

**Not done.** The check is unchanged. One as strict would expect exactly the parts that a leaver had fulfilled between the shard's copy and the handover, for relays on that shard. To allow any negative row would hide a lost letter.
Or the node could have the record of those parts move with their channel, which would remove both rows. Neither was built, and no test shows the case.
