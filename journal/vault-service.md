# The vault's service, and a hub's remote mark

[The phone's side](vault.md) decides what is written and when. This page is about what stores it.

## The problem

A phone publishes a commitment, or tells its user that a withdrawal is sent, once the vault has acknowledged the record behind it. A new phone then trusts a
sealed head. So the service has two duties. It must never acknowledge two successors of one entry, and it must never show an old head as if it were the newest.
The first is one conditional update. All the work is in the second.

## The store

| Option | Verdict |
| --- | --- |
| Our own replicated log | Rejected in review, and not built. It would share the hub's bugs, wait for an operator's override after two faults, and copy whole groups of up to 1 TB |
| Object storage | Rejected in review. On SeaweedFS a race of conditional writes took up to 4.5 s, and a deleted name could be created again, which unfences an old writer |
| PostgreSQL with a synchronous standby | Chosen for mainnet. Providers run it already, and know how to back it up and fail it over |
| Pebble in the vault's directory | Chosen elsewhere, so that a devnet or a user's own vault needs nothing installed |

The rules are written once, in `vault.Service`, over a store that can only read an account and replace it if its head has not moved. That costs a write two queries where a stored
procedure would need one, and three on mainnet. In return the simulator runs the rules that ship, and one test holds three stores to them.

In `BenchmarkWrites`, 100,000 wallets each write 2 kB on a new connection, 64 at a time. The vault had 4 cores of an AMD EPYC. The callers and PostgreSQL 15, with its synchronous standby on the same disk, had the other 28.

| Store | Writes a second, in three runs | p99 |
| --- | --- | --- |
| PostgreSQL | 5,877, 5,894, 6,484 | 32 to 33 ms |
| Embedded | 4,571, 5,133, 5,145 | 30 to 35 ms |

The aim was 2,000. These are first writes to a fresh store on regtest, so they leave out trimming, a network to the standby, and mainnet's third query.

### Three ways in which PostgreSQL says "committed" too early

Each has a test against a real server, in which the write is visible and must not be acknowledged.

1. **The wait for the standby is cancelled.** The commit succeeds with a warning. Any warning now fails the call.
2. **The standby is dropped from `synchronous_standby_names`,** as failover tools do to keep a primary writable. That releases the waiting commits with no warning at all. So the setting is read
   after the commit. Reading it in the same statement, which was the first idea, would pass for exactly the commits that are released.
3. **The first attempt's answer is lost, and the repeat finds its own entry.** That entry may be visible and not yet replicated. So a repeat updates the row again, and waits as the first did.

## Noticing a restore of the store

The review has the operator declare a rollback after any lossy failover. An operator who has just lost a database will not always know that it was lossy, and a forgotten
declaration makes an old head pass for sealed. We looked for a default that needs no memory of theirs.

| Option | Why not, or why |
| --- | --- |
| Declare at every change of timeline | A failover to the synchronous standby loses nothing, yet every phone that was lost before its next write would then restore as if open |
| A counter row that each front bumps every second | It misses the last second, which is what a lagging standby loses |
| Compare the last acknowledged LSN with the timeline's switch point | It needs another query for each write, and means nothing for a dump |
| Each front remembers its last 128 acknowledged writes, and looks for them | Built first, and broken by a tester (tvault-3). All 128 can be one busy wallet's. That wallet refills through another front, its number passes the remembered ones, and the loss is hidden |
| **Each write raises a counter that only its front raises** | Chosen. Nobody else can bring it back up. A front has one for each write in flight, so no write waits for another's row. It costs one more row update in the same statement |

The first design had a second hole. A front that had lost none of its own writes vouched for a new timeline alone, and served old heads as sealed for as long as the front with the proof stayed down.
That is the likely case, since a front and its primary often fail together. Now every front that was running must vouch within 20 s, or a rollback is declared without proof.

The tester then broke the counters too (tvault-10). A front that had just started, or just declared a rollback, had no count to show, so a restore in that spell passed.
Each verdict now raises a counter as a write does. And rollbacks were numbered, so restoring one dump twice brought the number round again. They are now random.

What remains is a restore of the database and the fronts' disks together onto the same timeline, and [a front that starts while a standby and the other fronts are cut off](bugs/roll-14-a-young-front-hides-a-loss.md).

The embedded store reuses the node's test for a copied directory. That missed original files which were moved back (tvault-9), so it also keeps a count outside the store. It cannot see a snapshot of the whole disk.

## The transport

The review has a key from the seed sign each call. BOLT 8's handshake proves the same key once, encrypts, and needs no certificate for a vault that a user runs. A connection
also gives the vault a way to ask an old phone to seal, which fronts pass to each other by `NOTIFY` (tvault-4). Its cost is two round trips before the first call, as for TLS 1.3.

Messages are CBOR that ignores unknown fields. That is the opposite of the node's stored records, because phones and vaults are upgraded by different people in any order.

A full front closes its longest idle connection, and strangers' first. Refusing new callers would let 17,000 idle sockets keep out every phone that has something to write.

Tokens carry their terms under a MAC. A table of tokens would need an administrative interface on the running service, and that a way to authenticate its callers.

## The remote mark

A hub does not ship its records: the review rejects that, since an outage of the vault would stop every channel. It sends its freshness mark, which has about 3 kB.

**The remote mark only accuses.** It can be old, absent or replayed, so a start takes it in place of the local mark only if its verdict is worse, and worse than "missing". The rules that
then apply are unchanged. A test replays every earlier mark to a sound directory, at a start and late, and none accuses it.

**A late answer needed no new state.** The review says to judge it against the position at that start. Keeping that position in memory fails if the hub restarts again before the vault is
back, since its log has by then overtaken the mark. But a start that cannot write its local mark already begins a new lineage, for the same reason. A start that has not heard the vault now does so too,
and the old lineage's end stays in the directory's history for good.

**Two of our tests were wrong at first.** The exported mark had its checksum computed over the date in front of it, so no mark ever parsed. The test that no mark accuses a sound
directory passed, and only its counterpart failed. And the control for a cluster, which restores every host and has no vault, noticed the restore all the same. It had read the note that a machine keeps in
shared memory, which a real restore wipes. Without that control the test would have credited the vault with it.
