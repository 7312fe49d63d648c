# A simulator that judges the node from outside

## The problem

The channel, settlement and replica code had each been tested alone, and together only in a few happy runs. The
promises are about what is on a disk at the instant that a message leaves, so a test with real threads sees a
breach only if a crash happens to follow it. We wanted every breach to be seen when it happens, and to replay.

## Where to stand

**What is durable.** The easy way is to wrap `group.Env` and believe the gate: a write is durable once its effects are
let out. That cannot catch a broken gate. The simulator instead decodes what each machine appends, notes what each disk
has flushed, and takes an entry as durable once two disks have it in the term that made it. It applies those entries to
a store of its own and rebuilds the channels from that. Two details came from thinking through false alarms. A
checkpoint or a snapshot makes entries durable with no flush of the log, so their marks count too. And the frontier moves
only while that term's leader runs, since otherwise a rolled-back follower's flush could count for an entry that is lost.

**What a commitment must pay.** Comparing the two ends proves little, as they run the same code. Bounds from the
clients' payments are loose while anything is in flight. So `transcript.go` follows the updates, signatures and
revocations on the wire, and works out every output's amount from BOLT 2 and 3 in under 200 lines.
Its first version took a `commitment_signed` for a new commitment if the content had changed. A liar's repeated
`update_fee` makes a new one with the same content, and 2 seeds in 1,500 raised false alarms over that and over a repeated
`channel_reestablish`. It now goes by the message's place: first in a batch, or alone on a funding in use.

**What to leave real.** Raft, the store, signatures and the script engine are real. The log is a list, and package `peer`
is replaced, since both are built on goroutines and have their own fault tests.

## Cost

The first version took 0.66 s of one core for a seed (16 seeds, AMD EPYC, `GOGC=800`). We had expected Raft's heartbeats
and the 720-block time locks to dominate. They did not: 53% was in libsecp256k1, and the checks took 37%, most of it to
rebuild a commitment after every record. Skipping records that keep the commitment number would save much of that, but
would miss a record that damages an HTLC, so we kept it. Signatures on stored commitments are checked with libsecp256k1
against btcd's signature hash; the script engine judges only what is broadcast.

## What it found

| Fault in the node | Seeds that showed it | Check |
| --- | --- | --- |
| A repeat of a call between machines crossed its answer and was carried out again. A payment reported as failed was then paid | 5 of 400 | Client's answer against the payer's record |
| The same, by a call from a machine that had died, arriving after the client's retries | 1 of 800 | The same |
| A closing channel's snapshot pointed into a list that dropping a candidate edits. Claiming an HTLC then panicked | 4 of 400 | Panic |
| A replacement signed after its rival was mined stayed in the wallet as pending money | 2 of 400 | Wallets come to rest |
| A replacement's `commitment_signed` that crossed a lock was taken for an update | 2 of 800 | Honest nodes never warn each other |
| A rolled-back phone heard of a commitment that it did not remember signing, and published one that it had revoked | 1 of 1,500 | No revoked broadcast |
| A phone whose disk was older than one of its channels never claimed its balance, if the hub had closed that channel while it was away | 1 of about 1,000 | Nothing of worth is left in a commitment |
| A member that had left one settlement was passed over by the next order to settle, while the first was still calling its roll | 1 of about 1,000 | A splice in calm weather locks at the first try |

For the first, remembering answers at the leader would cost memory for every payment. Instead a leader takes only calls of
its own term with rising ids, and a caller that changes leader renumbers the call. We guessed that the dead caller's case
would be too rare to see, and it came in the next 800 seeds. No rule between machines can fence that one, so a `Pay` now
names the one attempt that it may begin.

That left two gaps, found by reading, because the simulator never pays one hash under two keys. A key's count of attempts was
forgotten when another key tried the same hash, and a `conflict` used up no attempt. In both cases the late copy paid, as
directed tests showed. The count is now kept for each key. `CancelSplice` had the same fault: a late copy withdrew whichever
request was there. The node now looks the request up, and names it in the call.

One fault it missed: an abandoned open left the other side a channel that was for ever force-closing, with money that never
existed. The checker that drives real processes found it. The simulator excused channels
that were never funded. That excuse is gone.

## Where the simulator was wrong

These checks were changed after they failed, because the node was right:

- A payee that stays away until an HTLC has expired loses it. The count of coins now allows for just the HTLCs that the
  closing commitment offered to a vanished peer.
- A peer that has lost a splice cannot tell that the channel has ended, and stays `force_closing` by design. The run no longer
  waits for it, but still requires its balance to be swept.
- The error logged for a revoked commitment is an alarm that is due.
- The calm began while a broken link was unnoticed, or a client was still repeating a cancel. It now waits for both.

## Can the checks fail?

Each of these was made in the node's source, and run for seeds 1 to 32.

| Break | Seeds that failed | By |
| --- | --- | --- |
| Send before the flush | 32 | A signature left before its commitment was stored |
| Release an input signature early | 28 | No commitment on a funding that can confirm |
| Keep signatures for the newest candidate only | 18 | The same |
| Forget signed candidates on reconnecting | 29 | A signature for a candidate that a restart would not have |
| Lock at 2 confirmations | 29 | Lock announced at depth 2 |
| Offer an HTLC twice across shards | 32 | The router's own logged error |
| Drop a payment during a pause | 22 | A payment with no answer |
| Pause for 2.75 s | 14 | Pause too long |
| Never release a channel's coins | 26 | Coins still reserved |
| Do not punish `to_local` | 2 | An output of a revoked commitment unclaimed |
| Join Raft from an old disk without asking | 0, then 4 | A leader lacks a durable record |
| No fence before `channel_reestablish` | 0 | Not caught |

The old disk went unnoticed at first, because disks were lost only while the other two machines were whole, and Raft
then repairs the third by itself. Now one loss in three comes with a second machine behind and the third crashing.
The missing fence needs a deposed leader to accept a connection in the second before it steps down, after its successor has moved
the channel on and with no write of its own in that step. The simulator allows that, and 32 seeds did not reach it.

## Seeds are not regressions

Any change to the node sends a seed another way, so each fault above is kept as a small test.

[Deadlines](simulating-deadlines.md) has what this version could not find, and what was added.
