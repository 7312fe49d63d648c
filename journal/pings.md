# Which pings and handshakes can go

## The problem

Pongs were 15% of the hub's writes in calm traffic, and handshakes with their redirects were put at 5% of its CPU. But a silent machine must
be [left as fast](silent-machines.md) as before.

## What they are

We logged each ping with its cause, for 15 s of `harbor.toml` outside its rush (`--scale 0.15 --load 1.4`, 2f3fdad). The hub forwarded about
15,700 payments, answered 13,000 pings and made 69,000 other writes.

| Cause | Pings | Who would wait if it went |
| --- | --- | --- |
| A second of quiet while a payment is expected | 8,328 | The payer. The lab makes each invoice 3 s early |
| A revocation unanswered, while a payment is expected | 1,709 | The payer. Most would become the row above |
| A revocation unanswered, with none expected | 1,416 | Usually nobody |
| A preimage unanswered, as the hub lingers | 1,099 | The payer, if the machine died before reading it |
| Ten seconds of quiet | 317 | A payment that the hub holds for 20 s |
| The hub's probes, answers about height, and others | About 130 | |

We had guessed that most followed a round's last revocation. Only 11% do.

## What was decided

**No ping was removed** then; [some were later](sessions.md). The third row is the only one that protects nobody as a rule. It is 1.7% of the writes, and writes are a tenth of the hub,
so it is worth 0.2%, and some of it would come back as pings for quiet. And a link cannot tell which revocations
are last. One that makes a failure or a keysend irrevocable looks the same, and its payer would wait 10 s for a dead machine in place of 1 s.
The channel could say, through the shard's outbox and every kind of link. That is too much for the gain.

**A phone stores its machine.** We expected many redirects. There was none in 1,814 handshakes, since a phone that sleeps already remembers. The
lab's phones never restart, though, and a real one's system may kill it at any time. Each start then chose among three machines, which makes 1.7
handshakes on average, and three more round trips two times in three. Now the record of the hub's addresses also names the one that served, and
is written only when that changes. No benchmark shows this; `TestARestartedPhoneSkipsTheRedirect` counts the dials.

**The backup and the height stay.** BOLT 1 wants `peer_storage_retrieval` before `channel_reestablish`, and they share one write. A phone sends
its backup only if the hub's copy lacks a channel. Height questions go to 32 peers at a time, however many reconnect.

A handshake makes 40 allocations for both ends, where it made 76 with the library's HKDF already gone. Answering them is 1.7% of the hub in the rush,
over half of it the curve.
