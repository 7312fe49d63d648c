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

## When a lost HTLC is booked

A test of the real programs lost 300,000 sat in four ways that raised an alarm and left the money in a `close` row. Three rules were weighed.

| Rule | Verdict |
| --- | --- |
| Each preimage from a payee that finds no payer's HTLC is a loss | False for every forward that the lost state completed, which is nearly all of them |
| The same, if an unexplained output has that amount plus our fee | False when a payer pays one price twice: `TestAnHTLCThatFitsAPaidForwardOnlyByItsAmountIsNoLoss`. Comparing the balances of all channels does not help, since the lost state may have made payments of its own |
| The payer's timeout shows the hash of that preimage | Chosen. It held only for the peer's commitment of a known channel, and now holds for every commitment that the disk lacks |

On a disk that may be sound, a close of a younger channel counts only once our backup has identified it, because anybody can pay us in the shape of a commitment. Its payee's claim on chain now also collects from the payer.

One of the four needed no loss. Its payer closed one commitment after the backup, and `revoke_and_ack` had given us that point in advance. The hub now tries it, and ends 9,166 sat down in fees instead of 308,478.
That helps only a channel that was otherwise idle. The older tests had just that scene, so they now pay once more first.

## Asking the peer again

stale-1 lacked two things that an honest peer still has: its signatures for our commitment, and its basepoints in a channel that we have forgotten. One question now brings both.
The peer signs only an unrevoked commitment that it has seen mined, and rebuilds it to compare the txid, so the signatures give nothing new. A closed channel used to be forgotten
100 blocks after its HTLCs expired, which a test with a late restore ran into. It now stays for 2,016 blocks while one of their outputs is unspent.

## Searching for an expiry

In stale-2 the payee gives no terms. The payer's timeout shows the hash and a lock time, and is also the moment from which the hub is short. All 2,016 expiries below it are 4,032 scripts
for each refund and close, and a lesser cost of that kind had [stalled a hub](bugs/lantern-1-strangers-claims-stall-a-restored-hub.md). No deadline binds our timeout by then,
so each close tries 256 expiries a block, for refunds of a fitting amount, beginning at today's expiry delta.

## Possible losses

A loss needs the hash, so the rest had only an alarm. Now each output of a stale close is ours, the peer's, lost, or in doubt, and the last class is exported. Two forms were built.

| Form | Verdict |
| --- | --- |
| The row moves the amount out of the channel, and the `close` row makes up for it | Dropped. A phone that had paid 200,000 sat since its backup, and not yet reached its hub, showed a `close` of +995,976 sat, since the hub's balance was in doubt. Three tests of the books failed |
| A row with a column of its own, which moves nothing | Chosen. No other row changes, and none is false if the loss turns out not to be one |

The alarm used to take the largest unknown output for the peer's balance. That hid a lone HTLC, or one larger than the balance, so the sum now has every output.

## Addresses

A skip past the gap limit would hide coins from the seed, and the lost state may have used all of it, so no skip is certain. Half of what is left of the gap leaves room for both.

## What the simulator found

In the corner `stale-hub` peers are back within seconds, so no deadline came near. `stale-deadlines` keeps half of them away, in a storm of 500 blocks. Its first 240 seeds found three faults:

- A backup had the payer's HTLC signed and not yet locked in. The switch did not know it, and the closer left it to the switch, so the hub never collected it (`TestAStaleHubCollectsAForwardWhoseHTLCWasStillArriving`).
- A payee claimed on chain after the hub had given the forward up, which was no `loss` (`TestAForwardThatWasFailedAndThenPaidIsOneLoss`).
- A payee claimed on a younger channel and stayed away, so nothing identified the close, and the hub did not collect. A node that knows it is stale now uses
  such a preimage. A forged close can tell it no more than a peer's word could (`TestAStaleHubCollectsAForwardThatAnAbsentPayeeClaimsOnAYoungerChannel`).

## What is left

| Bug | Why it is inherent, or what was tried |
| --- | --- |
| known-4 | A snapshot of a whole host, or an undeclared backup on a new one, is the same input as a restart or a move |
| leads-7, wakes-1 | Only the absent payee has the preimage, or only the lying peer has its point. No disk of ours has the record, and the chain shows neither. A hub of three machines must lose two disks first. Each has a test of its `loss` row, and an expected failure on the money |
| stale-1 | Only the peer has its signatures, its basepoints and the terms of our own lost payment, and no standard message asks for them. The backup with the peer [now holds the basepoints](bugs/stale-1-a-younger-channel-with-another-implementation.md) |
| stale-3, keys | Only the lost state had them, and a keysend, a withdrawal or an opening has no date. Keys with a generation would mend it, and break every client. [Most of it was mended later](bugs/stale-3-a-retry-after-a-restore-pays-twice.md) |
| stale-3, a debt | The backup says that it is owed, and the record of paying it is lost. Dropping it would rob a peer that was never paid, so the hub bore the doubt, until [the chain could show it](bugs/stale-3-a-retry-after-a-restore-pays-twice.md) |
| stale-4 | Three equal logs are also what is left when the third machine missed the lost records. Going on would risk revoked commitments, where halting costs closes. [Another group's log now decides](bugs/backups-10-one-stale-disk-in-a-move.md) |
