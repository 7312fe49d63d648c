# unlisted-8: after a deep reorg, a channel cannot close on its old funding

**Known** from the design. A reorg of 3 blocks or more undoes a locked splice, and a conflict keeps it from being mined again. If the channel has signed anything since the lock, neither end has a valid commitment.

**Cause.** From the lock on, commitments are signed only for the new funding, and each revokes the last one on the old funding too.

**Given up.** Two cures were tried in the scene of `TestOpenBugADeepReorgOfAUsedSpliceLeavesNoCommitment`.

| Cure | What happened |
| --- | --- |
| Publish the last commitment on the old funding | The honest hub punished it. The phone lost all of its 1,200,000 sat |
| Go on signing for the old funding until 6 confirmations | The test's reorg of 4 blocks was survived, and one of 7 failed as before. At 4 confirmations the splice still read `pending`, and its 700,000 sat could not be spent |

So the second only moves the limit, and it breaks the requirement that a splice counts after 3 confirmations. The two cannot both hold: once a side has spent money that it spliced in,
its balance on the old funding is negative, and no commitment there can pay the other side. A peer that is not spliced also signs nothing for the old funding after `splice_locked`.

**Not built.** Two spliced peers could go on signing for the old funding for as long as the balances fit it. That takes a new protocol, and doubles the signatures of every payment for 100 blocks. A peer could still end it by one payment.
