# Punishing without a leader

**The problem.** Only a shard's leader read the chain. A shard can be without one for days: it has lost its majority, the restart rule makes it wait for the operator, or each new leader meets
a row that it cannot decode. The disks hold every secret meanwhile, and nobody uses them. A peer that cheats then keeps its revoked balance after 720 blocks.

**Why it needs no agreement.** Every other transaction of a channel can lose money if it comes from an old state. A penalty cannot. Its secret comes only from the peer's revocation, and it pays its fee from the
output that it takes, so it competes for no coin. Two machines that both publish one only replace each other's.

## The choices

**Whose rules.** The first plan was the tower's shape: match scripts, and build on `claim` and `sweep`. But the tower punishes one script. A hub must also find HTLCs in the penalty history, know three key schemes,
and price HTLC penalties from a shared pool. That would have been a second copy of `recognise.go`, `search.go` and `fee.go`. So `breach` gives blocks to a real `onchain.Monitor`, made from the rows as a freeze would make it,
and calls `Punish` in place of `Act`. `Punish` is the only thing that keeps other transactions from being published.

**When to watch.** There are at least five ways in which a shard stops reading: no leader, a wait for an override, leaders that fail one after another, an overridden leader that waits for other groups,
and a leader that cannot commit. A list of them would miss the sixth. They all leave the stored block cursor where it is, so that is the test. A healthy shard stores it every 16 blocks, which makes the test slow.
So a shard with no leader for 5 s is watched at once as well. A healthy shard costs a map look-up a second, and one read of a row in about 19 blocks (`TestAHealthyShardCostsOneReadInManyBlocks`).
At first any lag of 5 s started a watch. A benchmark that mined 720 blocks at once then had every machine watch all 48 healthy shards, so the cursor must now stand still too.
Calling each shard at each block would have been quicker, but a call commits a record.

**Which rows.** Not the applied ones. A follower learns that an entry is committed only from a later message, and stores that only with a later entry. After a restart with no leader, the last revocation of a quiet shard is in the log
and not applied, and that is the commitment which a cheat wants most. `Core.PinLog` lays the whole log over the applied state. The rows are pinned, and read on the watcher's goroutine, so the machine's other groups do not wait.

**Which channels.** All, from their own rows. The summaries of evicted channels are quicker to read, but they are a second path, and one undecodable summary would hide a peer. Each channel is decoded under its own `recover`.
That took 26 us a channel from memory on a busy host, so a pass over 50,000 should take seconds, and one over a million up to a minute of one core. It was not run at those sizes.

**Rows that change.** A replica can catch up while its group has no leader, and gain the secret for a commitment that the watcher has already passed. To restart at each change would never reach the tip under leaders that
fail every 5 s, and would reset the bids. So a new pass begins only a minute after the last one reached the tip, and keeps the Monitors of revoked commitments.

**Where it pays.** The wallet is another group, so a channel with no script yet pays the first change address, as a leader does when the wallet is silent. The books already knew that address. A Monitor did not count it as swept, and now does.

**Bad blocks.** A replica with no leader cannot be repaired, and one bad block ended its list of channels ([grit-4](bugs/grit-4-one-bad-block-hides-channels-from-the-watch.md)).
The first fix found the end of the damage by seeks that doubled and halved, and went on from there. It passed the tester's script. But pebble fails every seek in a bad block's range, even for a key that only an older table has.
A test with one idle channel showed that a block of a small, recent table, with no channel's row in it, hid them all. So the store now reads each table by itself, from both ends of its damage, and merges them by sequence number.
That can give an older version of a row, or mix two ages of one channel. A watch can bear that, since whatever it makes from them either is invalid or pays the hub. Nothing else may use it.
It does not see what pebble has yet to flush, which is a few seconds' window on a machine that runs, and it loses what lies between two bad blocks of one table.

**Claims.** A payer could close, wait, and take back a payment that the hub had passed on ([the bug](bugs/unlisted-31-a-shard-with-no-leader-claims-no-htlc.md)). A claim by preimage is as safe as a penalty, so `Punish` makes those too.
The hard part is the preimage. The payee's shard may have it in a letter that cannot be delivered, or the payee may show it on chain. One could take any preimage with the right hash. But the hub may have failed a second HTLC of that hash, and would then keep a customer's money.
So a preimage counts only if its letter or its offered HTLC names the incoming one. The letters are searched only while some close lacks a preimage, once for each block.

## What it does not do

- It sweeps no balance of the hub's own, which has no deadline, and times out no HTLC. A timeout from an old state could take back what was paid.
- It asks other machines for preimages only through a shard's leader. One that is on a shard with neither a leader nor a replica here is missed.
- It may claim by a record that was never committed. If that had settled an invoice, the hub then has the money of an invoice that it calls unpaid.
- Bids are in memory. After a restart a penalty starts again at the market, and the mempool keeps the dearer one.
- A machine that lacks the secret can do nothing. With a majority lost, the survivor may lack the last records.

## Evidence

The simulator's corner `leaderless` fails with the watcher switched off (`TestAHubThatPunishesOnlyWithALeaderIsCaught`). Real processes punish on the lab's chain, with one machine left, with one that starts alone 300 blocks late, and with a row that no leader can decode. The first also runs on btcd.
With only the applied entries, no replica had the last write after a restart (`TestAReplicaWithNoLeaderShowsItsLastEntry`).
