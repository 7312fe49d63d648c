# closes-7: after a seed restore a lost HTLC is not mentioned

**Found** by the models that tested closes and the operator's tools (operator-5). 300,000 sat lay in the close, and `incomplete` was empty.

**Cause.** Two outputs were taken for two balances. In a channel where the peer has nothing, the second is an HTLC.

**Fix** (`shard/unexplained.go`). Nothing that the seed or the backup holds tells the two apart, so one other output is a doubt of its own. It ends when the output is spent, which shows its script, or when a spliced peer answers.
Such a peer sends `paid_htlcs` unasked only if the close has HTLCs. That also covers a close with no balance of ours. No message is new, so a hub of 5e3de31 answers too.

**Test.** `TestARestoredPhoneTellsItsPeersBalanceFromAnHTLC`.

**Cost.** With a peer that is not spliced, the doubt stays until it sweeps its balance.

**Considered.** A doubt for every second output, for good, as suggested. Nearly every restore would then say that money may be missing, and nobody would read it.

**The opposite mistake** (core-7, found by the model that tested the core). A stranger paid 400 sat to one of a sound hub's keys, in the shape of a commitment, and got an alarm about lost HTLCs. A node that
was not restored from its seed now needs a backup to name the channel first. `TestASoundDiskRaisesNoAlarmForWhatOnlyLooksLikeAClose`. The payment is still listed as a recovered channel while it is swept.
