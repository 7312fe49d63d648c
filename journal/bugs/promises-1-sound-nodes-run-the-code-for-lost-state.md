# promises-1 to promises-4: sound nodes run the code for lost state

**Found by** the model that checked a record against the promises, once it carried a cluster's directories to their hosts before the first start.

**How it showed.** After any close, a light phone subscribed to a thousand more scripts at every start, and a metering server then failed its payments. A split disconnected the peers that stayed.
A new hub refused a withdrawal "after the backup", and called its balance incomplete after a reorg. After a merge, a hub listed a lost channel and exported a possible loss.

**Cause.** A single machine cannot rule out a snapshot of its host, and a late first start cannot rule out being a copy. So both watch for lost channels. The code took that doubt for evidence in three places:

- A peer's backup keeps closed channels, and each that was not live became a lead for good.
- `shard.Release` declined whenever the shard had a search, even an idle one.
- One flag of the wallet meant both "restored from the seed" and "started late".

**The rule.** Doubt lets a node watch: it reads blocks, indexes stray commitments and skips some addresses. Only evidence lets it salvage, refuse a call or mark an answer. Evidence is the operator's restore,
a freshness mark, or a channel in a returned backup that the store knows in no form.

**Fix.** `archiveIndex` says whether a channel has closed, and is asked before a lead or a stand-in is made. The leads that 0.5.0 stored for such channels are dropped at the start. A cluster that searches now
notes its unfunded channels, as a single machine did. A shard declines to release slots only while it is `salvaging`. The wallet has `FromSeed` and `MayBeCopy`.

**Not taken.** Ending the search on sound nodes would have been simpler. But a sound node cannot be told from one whose host went back, which would then leave its younger channels unswept ([vault-2](vault-2-a-cluster-from-init-sweeps-nothing.md)).
A scan of the archive for each backup needs no memory, but would run at every connection of a peer with a closed channel. The index costs two map entries for each closed channel, where a lead cost a whole backup.

**What a late start still does.** It asks the mempool about its coins at its first tip, and a withdrawal in that moment is refused as `unavailable`. A copy needs that before any proof can come.

**Tests.** `shard/sound_test.go`, whose five tests failed before. That of the merge failed on its lead alone, and only the finder's script shows the invented channel. The simulator has the rule in `sound.go`. Run on the old nodes, it failed three of the first four seeds: two for a stored lost channel, and one for openings that did not complete.
The simulator had also never told the control group of a restore from the seed, as the program does. It now does.
