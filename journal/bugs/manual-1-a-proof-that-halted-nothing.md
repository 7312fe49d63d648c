# manual-1, roots-4, shards-1: a peer's proof of a stale disk halted nothing

Found by the models that read the manual, traced the roots and tested shards.

**How it showed.** A backup was started on a new host without `--declare-stale`, and a peer proved it stale. The node still repeated a keyed withdrawal, honoured a revoked token, and gave out old deposit addresses (roots-4).

**Cause.** Only a start that found the disk stale reached the control group. A peer's proof went to the switches alone, and in a cluster to nobody.

**Fix.** The shard sends `ProvedStale` to the control group, which passes it to every shard. `Trust.Obey` decides in each group whether it shows a restore that the group has not dealt with.
If so the group halts, the control group runs the same `provedStale` as at a stale start, and a shard reviews its statuses. A channel testifies once, and a group stores the signs at which it last obeyed, so phones that return over weeks do not halt it again.
An override explains a proof, so a group that had none goes on. A node that 0.4.0 left with a proved channel halts once after its upgrade.

A false proof would now halt a sound hub, so shards-1 had to go first. After a merge, a shard claimed the close of a channel that another had archived, and took it for a channel younger than its disk.
A claim now gives way to an archived channel on the same funding, and only the peer's shard judges whether a channel is younger.

The simulator found a second false proof: a revoked commitment of our own, as an older copy of the node may publish, passed for a later one. It now proves nothing.

**Tests.** `TestAPeersProofHaltsEveryGroupOnce` and `TestOurOwnRevokedCommitmentHaltsNothing`. shards-1 has no Go test: only its script on the real programs shows it.

**Cost.** Such a node needs `recover`. Format 8 has two more letters and two more fields, so a cluster gains this at `cluster finalize`.

**What was rejected.** Freezing every channel, as the mark's proof does. By the time of a peer's proof other channels may have signed new commitments, which shows them current.
