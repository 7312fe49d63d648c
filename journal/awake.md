# Connected is not awake

## The problem

A phone's system suspends an app and leaves its socket open. The hub learned of that 38 s later, from its own keep-alive. With real processes
and SIGSTOP, a payment sent 15 s into the silence was signed to the phone, raised no wake, and closed the channel 48 blocks on. There are two
faults in that. A signature cannot be taken back, so it should not go to a peer that may be asleep. And since a phone can stop at any moment, some will
anyway, and something must then call it.

## When to pay for a probe

A forward takes two round trips at each end. A ping before the signature makes that three at the payee's, and `harbor.toml` has 160 ms to spare in its p99.

| Option | Verdict |
| --- | --- |
| Never probe, and wake when the signature goes unanswered | The payer cannot be told `peer_offline`. If the notification is lost, its money is held until the channel closes |
| Probe before every signature | Measured below |
| Probe when the payer's `update_add_htlc` arrives, so that the ping overlaps its commitment | Not built. The payer's shard does not know whether the payee is quiet, so every payment would cost a message between shards, and an onion would be peeled for an HTLC that nobody has signed |
| Send the HTLC with the ping, and sign on the pong | Saves nothing: the signature is what takes the round trip |
| Probe only a peer that has been quiet, counting its own pings | Chosen |

The last works because of something that was there for [another reason](silent-machines.md). A phone that has made an invoice pings its hub
every second for two minutes, and so do the released ones. The shard never saw those pings. Now it asks the link, and only when it has itself had nothing for 1.5 s. So the
probe that overlaps the payment is one that the payee was sending already.

The three were the one constant `heardWithin`, at 1.5 s, 1 ms with pings left out, and 1,000 hours, on the code of d3e1ddc and the two fixes after it. Each ran
`harbor.toml --scale 0.02` once, at the same time, with counters added by hand. The host was overloaded, so trust the counts. The times are mostly the workload's round trips.

| Probe | Pings by the hub, for 32,833 payments | Payments that waited for one | Clear p50 / p99 | Bytes written a payment |
| --- | --- | --- | --- | --- |
| Never | 32, all for held HTLCs | 0 | 240 / 532 ms | 60,999 |
| **After 1.5 s of quiet** | 23, or 0.0007 a payment | 2 | 241 / 535 ms | 61,050 |
| Always | 26,536, or 0.81 a payment | 30,020 | 265 / 588 ms | 63,458 |

`pockets.toml --scale 0.02` passed with 489 pings for 12,043 payments (0.04 each), 1,536 suspensions and 152 wakes for HTLCs. Its waking p99 was 1.1 s.

The lab makes each invoice 3 s before its payment, which flatters this. A keysend, or an invoice older than two minutes, pays the round trip
whenever its payee has been idle. And a payee that is stopped less than 1.5 s before the signature is still signed to.

A payment that waits for a probe is stored, because the letter that brought it is gone by then. It has its own bound, a channel's 483: with the
64 of the hold, a burst to an idle merchant would have been refused for no reason. The hold starts when the probe is overdue, so the provider's 20 s count from the wake.

## Watching HTLCs

The first thought was to wake when a revocation is late. That misses a phone that has revoked and stops before it settles, one that holds an
invoice, and a payer that is owed a preimage. So the rule is on the HTLC: while a channel has one, its peer is looked at.

A timer for each channel would be one more for each payment. A channel instead joins a list when it is saved, and the list is swept at most four times a second. One that has
finished drops out without a look at its link. Channels whose preimages are all known get 3 s instead of 1, or each [lingering](when-to-sign.md) commitment would cost a ping.

Later wakes go by both clocks. Time alone is too slow for blocks every 3 s, and blocks alone would leave a lost notification unrepeated for hours.

## The phone's side

A thawed phone's timers fire late. By reading, one that had a ping out dropped a link whose pong was waiting unread, shunned that machine, or took the
whole suspension for a round trip and grew that patient. One whose link had died waited 8 s to find out. A timer that is 2 s late now means a new ping and 2 s for the answer.

With real processes, a payee that was stopped for 3 and 12 s of a payment was paid 0.1 and 0.2 s after it ran again, released or new.
