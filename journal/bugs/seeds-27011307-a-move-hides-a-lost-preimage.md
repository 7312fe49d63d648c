# seeds-27011307: a move hides a preimage that an override has lost

**Found by** a sweep of 400 fresh seeds, in `splicelab sim --corner any --seed 27011307` at eb38bdd9.

**How it showed.** The hub refunded a payer whose payee it had paid. The payer and the routing peer shared a shard, and the payer was away when the preimage came. The routing peer was then split off, and an override took the source back to before the preimage.

**Cause.** A shard keeps no [second copy](../one-shard-goes-back.md) of a preimage for its own payers. It need not, as long as the payee's channel would go back with the payer's: that channel is then stale, and the hub asks its peer or reads its close.
A move ends that. The payee's channel is current at the target, which answers that it carries nothing. Plain forwards had the same hole, with a spliced payee too.

**Fix.** Just before a handover, the source stores the preimage of every settled HTLC that its payer has not signed for. That table is shared, so the rows reach the target ahead of the handover, and the target repeats them after an override as it does any second copy.
A payer that has signed needs none, since it proves the override stale.

We first thought of having the target report its channels' known preimages again. That mends this seed, but not an HTLC that the payee had already removed. To copy every preimage while a move runs would cost each payment a letter for minutes.

**Tests.** `TestAnOverriddenShardCollectsForPartsThatWereSettledBeforeTheyMoved` and `TestAnOverriddenShardCollectsAForwardThatWasSettledBeforeItsPayeeMoved` failed without it, and the seed passes.

**Cost.** One pass over the shard's active channels at a handover, and a row of about 90 bytes for each such HTLC until it expires. The format is unchanged. A hub that has already refunded such a payer cannot get the money back.
