# A watchtower with a key that works only late

## The problem

A phone had to run within 2,016 blocks of a revoked commitment, and within 144 of a close with a settled payment. A light phone could also be kept from seeing the commitment at all, by a flood of payments
to its funding script. Those were the largest kinds of known loss: unlisted-11, light-1 and sifter-3.

The usual tower holds a signed penalty for each revoked state. That fails here twice. A hub can put its whole balance in an HTLC, and the txid of the HTLC transaction that moves it on cannot be known beforehand, since
the hub adds its own inputs. And a channel has up to four fundings at once, so each state would need four penalties. So the tower needs a key. But the hub knows its own per-commitment secrets, and a tower with the real
penalty key could rob a running phone with the hub's help. Hence a second penalty branch that opens at three quarters of the delay.

## Designs that were rejected

None of these four was built. They were studied and reviewed on paper, and only the scripts of the first were run.

| Design | What it offered | Why not |
| --- | --- | --- |
| HTLCs with no second stage on a phone's commitment, behind a wait of 144 blocks | A phone would need no coin to claim, and the hub would sign a third as much | The hub's time to punish falls from 720 blocks to 144, for a whole channel. Any stranger could stake a 1% reserve on a day's outage or fee spike. The phone would also have to run between blocks 144 and 288 of its own close |
| Commitments of version 3, whose offerers pay for their outputs | No pinning | It ends no theft that the claim window leaves: a thief can decline the feature, or pin its claim or a splice. Such a commitment cannot bump an unconfirmed funding, btcd does not relay it, and an opener's feerate would spend the hub's money. We could not test it on Bitcoin Core |
| lnd's tower protocol | Existing towers | It rebuilds BOLT 3's two balances at one fixed feerate. It knows neither HTLCs nor fixed keys, and stores a blob for each state |
| BIP 157 filters, to see past a flood | No dependence on Electrum's histories | Blocks do not commit to filters, so one honest peer is still needed. It costs about 3 MB a day, a flood forces whole blocks, and it has no mempool or estimates |

A call that asks the tower for an outpoint's spend was dropped too. It names the channel, and Bitcoin Core has no index to answer it from.

## The key is derived, and never sent

The plan had the phone send a new key in `open_channel`, `accept_channel` and `channel_reestablish`. Its review found the flaw: a hub that force-closes against a vanished phone, and is then restored from a backup older than that key,
cannot rebuild its own `to_local`. The cure on offer was to hold each cutover until a backup had the key, and to carry the key in peer storage and `close_details`. A channel would then wait on something that only the operator knows.

So we looked for a key that the hub has had all along. No single basepoint will do, since each guards money. But a sum of multiples of two will: its secret is one equation in two unknowns. The revocation and payment basepoints
are the two that even the smallest backup in peer storage has. That removed three TLVs, a field in two backups and the wait. The hub pays one curve operation in a channel's life, and keeps the result.

The payment key is shared by many channels, but each sum has a fresh revocation secret, so many sums reveal no more than one. The tower does learn that one basepoint is a known affine function of the other. A BOLT 3 peer knows the
same of each revocation key, and the factors are hashes, so nobody can choose them.

The obvious formula is BOLT 3's own for a revocation key, with the payment basepoint in place of the per-commitment point. A hub that announced that basepoint as its point would make the tower's key the revocation key
of an unrevoked commitment. So the factors have a tag of their own.

## The hash differs, so that an HTLC shows its scheme

A restored node finds the scheme of its own lost commitment from `to_local`, or else from an HTLC's script. With the same HTLC script in both fixed schemes, a commitment with no balance would have left the script of its second
stage in doubt. The new scheme commits to `RIPEMD160(secret)` in place of `HASH160(secret)`. The script has the same length, so no prepaid fee changes, and the opcode tells the scheme.

| One commitment's point and scripts, with one HTLC, five runs | Time |
| --- | --- |
| Fixed keys | 1.5 to 2.1 µs |
| With the tower's branch | 1.5 to 2.2 µs |

A payment costs a hub about 800 µs, so this is not measurable there.

## Matching

The tower indexes each channel under the high bytes of its mask: 3, 2 or 1 of them, by how many commitments it has had. So a commitment costs three seeks at any number, and a channel one index row. The index is on disk, and a start reads only the matched commitments.

A matched commitment is stored once, and not once for each channel. Otherwise a thousand registrations of one mask, and a block of lookalikes, would make millions of rows. A cap for each channel was no cure, since the hub knows the mask
and could fill the cap before it cheats.

| A block of 6,600 transactions, with a million channels, mean of five | Time |
| --- | --- |
| 20 force-closes of others | 0.02 s |
| All are force-closes of others | 0.12 s |
| All are breaches of this tower's channels, up to 40,000 open at once | 0.85 s |

The host was overloaded. The last row grows with the open breaches, since each block reads their channels again.

## The client

- **One call.** The plan had `register`, `revoked` and `claims`. They are fields of one `Update`, so that a short run needs one round trip, and secrets and claims change together.
- **It is a service of the shard.** Its uploads wait for the phone's disk, and the simulator runs it unchanged. At first they waited for the vault too, which let a silent vault switch the tower off.
- **Claims only for a late payer.** At first every upload had the claims of whatever was settled. The upload for a gain comes while our own commitment still has that HTLC, so each payment cost eight signatures. A test caught that.
- **The tower waits 6 blocks with claims,** or it would race a running phone that has a better estimate.
- **Later secrets make a phone suspect, and not proved stale.** The review calls them a proof. But they are the hub's secrets, so a hub and a tower together could forge one, and a proved phone never publishes. They could then hold its balance to ransom.
- **A sighting is a rumour.** The phone asks its Electrum servers for that transaction's Merkle proof, which no flood affects, and reads the block again as for any late find. A false rumour must not count against the server, or a tower could blind the phone.

## What the tests showed

With `tryFixedKeys` taught the third scheme, a hub that had lost a splice and its own close still lost its HTLCs. That path never recorded the commitment's number, and the old code had not needed it. Two existing tests failed.

The `[tower]` table was first written inside the part of the settings' template that only hubs get. Every scene passed, and the first run on real programs had no tower.

The simulator's first check failed a run only if the cheat swept its balance. A tower that dropped every secret then passed on a seed, because that hub was slow to sweep. The check now takes the cheat's balance from the wire,
and wants a penalty on it in time.

| Corner `towers` | Seeds that fail |
| --- | --- |
| As built | 1 of 200, with 176 balances swept |
| A channel is called guarded without its splice | 6 of 60 |

The one was seed 198. A phone force-closed, lost that with its whole host's disk while the commitment was kept out of blocks, and revoked it. We first blamed the censorship, but the commitment was in the mempool all along.
The phone had looked there while its server was syncing. The real client holds such a look until the server is synced, and the simulator's answered at once with nothing. With that mended for restored nodes, the same run finds its close and passes.
A mempool that truly lacks the commitment is part of known-4.

The simulator's cheat now also makes second stages and withholds signatures. It signs nothing itself. For second stages all of the hub's machines go back to a snapshot with a payment in flight, and the hub's own code does the rest.
A tower that drops updates is caught in each of the three thefts. Scenes fail if the tower ignores second stages or takes older secrets, if a phone delays
the upload of a gain or ignores the tower's later secrets, and if a restored hub does not try the third scheme.

A fresh tester then found six losses, which [bugs/ttower-what-a-tester-found.md](bugs/ttower-what-a-tester-found.md) lists.
