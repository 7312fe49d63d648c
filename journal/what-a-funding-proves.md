# What a funding proves

**The problem.** The opener names a channel's funding, and the channel's id follows from that. 0.6.0 took the id, the outpoint or a spend of it for proof of who the peer is, or that the channel is real.
Four bugs came of it: [oath-1](bugs/oath-1-a-debt-is-paid-twice.md), [oath-2](bugs/oath-2-a-note-is-paid-to-strangers.md), [oath-5](bugs/oath-5-a-forged-close.md) and [oath-6](bugs/oath-6-a-withdrawal-passes-for-a-close.md).

**The rule** (`channel/evidence.go`). A channel that the peer opened is real once a block has shown an output with its two keys, and the peer's keys are not ours. Whatever leaves the node to be shown again names the peer.

## Every place that was looked at

| Place | What it took | Now |
| --- | --- | --- |
| A debt note's seal | The channel's id | The id and the peer's node id |
| Taking a note, and archiving what checks one | A mined funding, or any stale channel | `ownsItsID` |
| `Channel.Block`, the Monitor, and the look into the mempool at a start | Any spend of the outpoint | Not while it is `onlyNamed`. In the mempool, only a witness with our key |
| The proof of an old disk by an unknown close | A mined funding | Not if both ends are ours |
| The export's sweeps | The closing transaction of any channel | Not that of one which was never funded |
| The index of closed channels, which tells a lost channel from an archived one | The id, and the outpoint | The id with its peer, and only an outpoint that a close has spent |
| Backups with peers | They are sealed to the peer's node id | Unchanged |
| Source tags and receipts | They name an alias, which only we choose | Unchanged |
| A call that names a channel by id | It prefers one that is in use | Unchanged. A wallet's own hub can still make an id ambiguous, and the alias then works |

The simulator's corner `impostors` has these peers. Of its first 12 seeds, 10 fail without the test of basepoints, 5 without the rules for notes, and 3 without the rule for the mempool.
The first version restored the hub at random, and no seed failed without those last two rules: it seldom had a note, an impostor and a backup of the same channel. It now takes the backup at the offer, and restores at the note.
The corner `stale-blocks` fails in 2 of 12 seeds without the rule of [hops-1](bugs/hops-1-a-stale-block-kills-a-live-settlement.md).

## How a hub knows its own keys

| Option | Verdict |
| --- | --- |
| Refuse a funding that another channel has | The two channels are on different shards, and the first to name an outpoint could keep the true one out |
| Compare with the proposals that are out | It needs a question to every shard for each proposal |
| Recognise the funding key | It follows from a random salt, so nothing but the other channel knows it |
| **Recognise the payment basepoint** | Chosen. Every hub channel takes it from a pool of 4,096 that the seed gives, so any shard can test it alone |

The basepoint is enough. To get our signature for one end from the other, the peer must have both ends build the same commitment, and that pays at least one side's balance to its payment basepoint.
So the proposal or its answer has to carry one of ours. A splice changes no basepoint, so two sound channels cannot be joined later.

It costs a hub's process 4,096 public keys, once, and about 300 kB. A phone does not check: it seals no notes, and a channel with itself moves only its own money.

## Notes that 0.6.0 sealed

Their seals name no peer, nor do those from before the upgrade is finalized, and a hub that is restored next week still owes them. A live channel takes one if it owns its id. The archive of closed channels has no keys, and 0.6.0 may have put the second end of a channel with itself there.
So an old seal counts against the archive only once the hub knows that it has lost records. Two cases are left, and both need such a note and a channel that is archived:
a hub that is restored can pay the second end of a channel that 0.6.0 had with itself, and one whose restore nothing else reveals pays no such note.

I first meant to take an old seal only on a channel that the hub opened or that has had a push. That refuses honest phones that opened their channel, and either end of a channel with itself can be given a push.

## When a false funding is known for one

A txid covers its outputs, so no reorg can give the outpoint another script. The channel is therefore void at the first block that shows it, and not after three.
A spend whose witness has our script proves nothing either way, since an output of a future witness version takes any witness. Such a channel keeps its alarm, and is void after 2,016 blocks.
