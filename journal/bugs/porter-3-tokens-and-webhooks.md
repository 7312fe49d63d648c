# porter-3 and porter-4: a token paid for others' channels, and two fixes waited for `cluster finalize`

**Found by** the model that attacked the fix of unlisted-24. [porter-1](porter-1-a-second-hub-holds-a-payment.md) has how they showed, and the first half of porter-3.

**porter-3.** The bump of a funding was charged wholly to the tokens among its callers, though the admin or a sale may have had most of its channels. The wallet now stores each call's share of the first fee, and divides a bump in the same way.
`TestATokenIsChargedForItsOwnChannelsOfASharedFunding`.

**porter-4.** Both halves were thought to need format 8, and neither does.

- The mark of an override is a bit of the Raft term, which 0.4.0 takes for any other number. The control group stores the count that it has seen under a key that 0.4.0 never reads, since that group is never moved.
  A shard's count still waits, because a move under 0.4.0 would stop at the unknown key. `TestAnOverrideIsCountedAsTheOperators`.
- That a webhook is owed a gap is now the beginning of its `failure`, which both releases store. `TestARestoreOwesAGap`.

**Cost.** `webhook list` shows that failure until the gap is delivered. A machine that still runs 0.4.0 does neither thing, as in that release.
