# What a node does on a stale disk

**The problem.** A channel kept its doubts about the disk in six flags (`unsure`, `dormant`, `looking`, `deaf`, `Behind`, `AskUntil` with `LeftToPeer`), set
from a dozen places, and the shard added an epoch. None of them could say "this disk is known to be old", because only a peer could prove that, one channel at a time.
Ten rows of known issues came from it. Three more were shown on the real programs: a restored hub published a revoked commitment 144 blocks after
`close --force` and lost 2,996,530 sat, a restored hub paid 300,000 sat for a forward alone, and a restored phone left 300,000 sat unclaimed.

**The design.** The [freshness mark](freshness-mark.md) supplies the knowledge. `internal/recovery` turns it into a `Trust` for each group and a `Guard` for each
channel, with four degrees of freshness. Each degree allows fewer ways to release a commitment: time, then a deadline or the peer's word, then only the operator.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does a stale channel stop signing? | It is frozen as it is loaded, like any channel that closes on chain | A check before each signature. There are many places, and a new one would be missed |
| Resume a stale channel whose peer agrees with it? | No | The peer would gain by the lie: it can punish the next close, or publish a close that the lost state signed |
| When are peers asked to close? | At `recover`, or at once if the channel has HTLCs or has changed | Always at once: mounting the wrong volume would close every channel of a hub. Only at `recover`: HTLCs expire while nobody is looking |
| Halt on one peer's proof too? | No. The other channels become suspect | The proof can come days after the restore, when those channels have long been confirmed and used |
| A forced close on a suspect disk | Refused without a second flag, and never published by time alone | The old wait of 144 blocks. An absent customer is no evidence that the commitment is current |
| Forgotten idempotency keys | Nothing begins before `recover`, and no invoice from before the restore is ever paid | Keys that carry a generation. Every client would have to change before it could work again |
| A backup on a new host | `recover --declare-stale` on the stopped directory | A call to the running node. By then it has answered from the backup, and believed its peers |

## Acting on the peer's word

The two lost payments had one cause. A closing peer already sent its preimages, and they were dropped unless the disk had that HTLC as settled. The closer now keeps
whatever the peer says as `Testimony`, and uses it once the state is proved stale. A lie is harmless: terms must give a script of the mined commitment, and a preimage only
lets us collect. `paid_htlcs` gained the terms of HTLCs, so that a cancelled forward that is younger than the backup can be timed out.

A payee can tell of one payment three times over: in the snapshot, by its word, and by its claim on chain. Adding those up would collect from two payers of one hash, so the count is their maximum.

A busy hub's payees could give millions of preimages, and each is tried on each unread close. Storing each only on the shard of its hash would scale, but the payer would have to list
its hashes, which other implementations and 3576d47a do not. So they go to every shard as claims on chain do, up to 50,000, and a close with no HTLC tries none.

## What cannot be fixed

- A snapshot of a whole host, or an undeclared backup on a new one, is the same input as a restart or a move: `TestOpenBugASnapshotOfAWholeHostPublishesInAClaimsLastBlocks`.
- If only the payee has a preimage and it stays away, or only the payer has its point and it hides it, the forward is lost. No disk has the record. Both are now booked with an alarm:
  `TestAForwardWhosePayeeReturnsTooLateIsALoss` and `TestARestoredHubBooksAForwardThatItCannotCollectAsALoss`. A hub of three machines must lose two disks before this applies.
