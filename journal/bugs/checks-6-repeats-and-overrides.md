# checks-5, checks-6, checks-9 and checks-10: the simulator played no second payer, and few overrides

**Found by** the model that listed what was known to be wrong with 0.4.0.

| Gap | What got through | Now |
| --- | --- | --- |
| checks-6 | No forward was retried while its payee's channel closed, and no invoice had two payers | The corner `repeats` plays both, also around a restore. A payment may reach its payee by one channel only, and a second payer never pays |
| checks-9 | The two ends could disagree if either was not spliced or had vanished | Only an end's own channel excuses its `unknown` |
| checks-10 | An override lost records only while its shard's peers were cut off | The corner `lossy-overrides` takes a shard back amid all its traffic |

The corners are new, and not changes to old ones, so that pinned seeds keep their scenes. **Test.** `TestRepeatsAndLossyOverridesKeepThePromises`.

**Results.** `repeats` passed 112 seeds, with 215 second payers. `lossy-overrides` passed 167 of 168, with 88 overrides. In seed 115 the hub had no row for a lost forward of 88 sat, which [has been mended](unlisted-37-a-lost-forward-that-was-dust.md).

After 21 of those overrides the hub's export differed in its channels. That was override-6. It is [mended](../one-shard-goes-back.md#the-books), and its allowance has gone, like that for merge-1 (checks-5).
A second payer comes only once the first has succeeded, since the judge follows one payer for each hash.
