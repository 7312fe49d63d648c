# unlisted-47, disks-6: shards with different histories never merge

**Known** in 0.4.0, and still open. [An earlier attempt](unlisted-19-what-no-mark-or-rule-could-mend.md) gave the merged shard the higher count of overrides, and sound channels became suspect.

**Suggested by** the model that reviewed the known bugs of 0.6.0: allow the merge once neither shard has an unconfirmed channel, since the count should then no longer matter.

**Tried.** We took the refusal out, and let the higher count win. One shard of two was overridden, and both channels then made payments, so both were confirmed. The phones left, and the hub was told to force-close each channel.

| | Force-closes refused, because the commitment "may be revoked" |
| --- | --- |
| No merge | 0 of 4 |
| After the merge | 2 of 4: each time the channel of the shard that had lost nothing |

**Why.** A channel is not marked as confirmed. It stores the epoch in which it last revoked, and is trusted while that equals its shard's. So the count still matters, and any one count is wrong for one shard's channels.

**What would work** is to rewrite that epoch in every moved channel, summary and order, as they are copied. The move treats rows as bytes, and a mistake there would have a stale channel trusted. That risk is too high for a refusal that loses nothing.
The suggested condition would also seldom hold on a hub, since it needs every phone to have returned.

**Tests.** `TestOpenBugShardsCannotMergeAfterAnOverrideOfOne` and `TestOpenBugShardsCannotMergeAfterAPeersProof`.
