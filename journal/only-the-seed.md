# Finding money with only the seed

## The problem

At c30e0fd a recovery was one stand-in for each peer that the operator had named with `connect`. Each read the whole chain with a cursor of its
own, wrote a record for every block, and never ended. Naming the peer was the bound on what strangers could cause, and phones have no address.
On the real binaries, a hub with two channels of 600,000 sat each was restored while one phone had closed and the other dialled in and closed.
It listed nothing, and showed 6,998,091 sat. Now it shows 8,192,853 from the same story with the same old phones, also if c30e0fd did the restore
and was then upgraded.

A node's own force-close was worse. Its delayed output needs the channel's random salt, the peer's revocation and payment basepoints, and the
delay. None is in the seed, and the balance looked clean.

## A peer's close: which key does it pay?

| Option | Verdict |
| --- | --- |
| By the peer's id, as before | Needs the peer to come back. Kept for existing channels, whose keys cannot change |
| From our funding key, which a commitment's witness shows | Every splice changes that key. Keeping it would link each input of a settlement to its output. Not built |
| One key for all channels | Anyone could pick out every close with this hub. Not built |
| **A pool** of 4,096 keys, or 64 of them on a phone | Chosen. The search is one look-up for each output. About 12 of a hub's 50,000 channels share a key, which shows only when their peers force-close |

Sharing that key is safe because no secret of it is ever revealed. A shard draws only the keys whose number is its own modulo the shards. So
one shard answers for each close, and it is the one that would know a live channel on that key. The shards need not talk.

## Our own close: where does the salt come from?

| Option | Verdict |
| --- | --- |
| A counter, for the node or for each peer | The trap. A restored node, or an old disk, counts to the same number again. The peer holds the old channel's revealed secrets, so it could punish every commitment of the new one. Not built |
| A hash of the funding outpoint | Basepoints are sent before there is one |
| Any derivable salt | Not enough: the script also holds a key made from the *peer's* revocation basepoint, and the chain shows only the script's hash |
| An `OP_RETURN` beside our commitment | Needs a coin, which a phone may not have |
| **A random salt, and a sealed note with the peer** | Chosen. Keys cannot repeat whatever the disk has lost, existing channels are covered as they are, and BOLT 1 has the messages |

The note holds nothing that a payment or a splice changes, so it is sent once: 187 bytes for one channel. The peer gives it back at each
connection. The second trap is overwriting it: a restored node that opens a new channel knows only that one. So a node sends a note only after the
peer has had its turn to give the old one back, and only ever adds to that. The keeper must not drop the note with the channel, since it has its
own share 100 blocks after the close, and the closer waits 720.

What remains: our own close against a peer that never returns, or that keeps no note. Without the peer's basepoint no node can rebuild that script, so
that limit is common to all that have only a seed. The balance says so. HTLC outputs need each payment's hash, and so a note on every payment's
path. We did not take that.

## Not reading the chain again

Giving every phone that dials in a stand-in as before would be 50,000 readings of the chain, and any stranger could order another. Instead a
shard keeps, as it reads the chain once, the commitments that are not its own channels' and still have unspent outputs (`internal/stray`). Those
are few, since people sweep them, and each costs its maker a fee. A peer that connects is then one key and one look-up. A stand-in exists only for
money that is on the chain, and ends like any close.

Counts from a hub of 4 shards, restored while all its phones dial in and close:

| Phones | Log records: dialling, first block, next 120 | Leads | Strays left in the other shards | Recovered |
| --- | --- | --- | --- | --- |
| 100 | 8, 8, 404 | 100, 30 kB | 300, 93 kB | 99,597,600 of 100,000,000 sat; the rest is fees and anchors |
| 400 | 8, 8, 404 | 400, 120 kB | 1,200, 371 kB | 398,390,400 of 400,000,000 |

The price is in the last but one column. Every shard keeps each close of another shard until the phone has swept its own output: 309 bytes. If
50,000 phones close within those 720 blocks on 48 shards, that comes to about 730 MB, by multiplication and not by a run. One index for the whole node would
hold 15 MB, but every connection would then wait for mail from another group. A hub of several machines that was not restored keeps no index.

## Wrong guesses

- We first named a recovered channel when its pooled key and the top 12 bits of its obscured number fitted a backup. By arithmetic that gives about one
  in 300 of 50,000 channels another's name. It now takes 24 bits. A channel past 2^24 commitments is swept without a name.
- The test on real processes first restored a hub of 2 shards as one of 5, expected the peer's name, and passed by a chance of one in five. The money
  does not depend on the number of shards. The name does.
- "A peer has yet to close" first compared counts of channels, and came back once the recovered one was archived. A run from c30e0fd's data showed it.
