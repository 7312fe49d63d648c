# Past the capacity: a limit by Little's law

## The problem

Three things at full size were [untraced](toward-twice.md): `gray.toml` failed on six cores, `harbor.toml` once collapsed at `load` 1.7, and the last second of `rush.toml` was late.
A temporary build logged each machine's wait, limit, payments in flight, handshakes, pongs and collector's time by the second.

Every figure is one run with 50,000 channels on AVX2, unless it says otherwise. The runs were on four virtual hosts, which differ in speed, so *before* and *after* are not strict pairs.
Where the cores waited for their own host for over a minute, the text says so. Every audit was exact.

**We had guessed at a loop: a late hub is pinged, left and dialled again. There was none.** In an overloaded rush the handshakes stayed at 900 a second, and pongs were 6 us of a payment's 397.
The 656,000 reconnections of `gray.toml` are its ordinary churn and its handovers: a run with a p99 of 1 s had 654,000.

| What we found | Evidence |
| --- | --- |
| The limit swung, so a limited hub carried less than an unlimited one, and stayed limited | At `load` 1.9 it went from 3,500 to 10,500 and back, and goodput from 10,100 to 15,800 |
| The limit took 20 s to recover from a fault | Payments were refused while the wait was 9 ms, and told to return in up to 20 s |
| A machine on probation took no leads from an overloaded one | After a slow link and then a hung disk, the leads were 0, 41 and 7, and stayed near that for 25 s |
| Heirs looked full with a third of their cores idle | A machine with a slow link kept 12 leads. `Busy` is wall time, and [steps now give way](short-shares.md) to other work |
| A checkpoint was paced for a segment of 256 MiB, where segments have 1 GiB | It took 27 us of 400 in the fee spike's first seconds, or a fifth of one machine |

The collapse of `harbor.toml` was not repeated itself. The first row is our explanation of it, since the rush showed the same: a burst set the limit, and the limit outlasted it.

## The two limiters

The [old one](limit-by-wait.patch) moved the limit's logarithm by the error in the standing wait, which is a second late.
The new one sets it to the throughput times the time that a payment should be in flight. That time is the measured *transit*, which leaves out the machine's own waits, and six waits of 40 ms.
A queue on another machine lowers the throughput at once and raises the transit only over seconds, so it slows every payer. When to begin and end limiting is decided as before.

| `surge.toml` cut short, on three machines of one core. The capacity was about 5,250 | Goodput | Leanest 5 s | Admitted p99 |
| --- | --- | --- | --- |
| The old limiter | 4,329 | 3,911 | 2.8 s |
| Little's law, with waits of 18 ms | 4,728 | 4,161 | 1.6 s |
| With 35 ms | 5,237 | 4,688 | 2.1 s |
| **With 40 ms,** and all the changes below, in the whole of `overload.toml` | 5,610 | 5,127 | 2.2 s |

We kept the goodput. The last run failed its file: its p99 is over 1.5 s, and its host took the cores away after the surge, for 1,178 s in all. The old limiter's turn on that host lost 1,437 s, had 1,609 a second and 19 s, and is no control.

| `rush.toml` cut to 44 s, at `load` 1.9 on six cores | `busy` answers | p99 clear / splicing | Limited |
| --- | --- | --- | --- |
| The old limiter | 389,329 | 20.8 / 21.2 s | From 19 s to the end |
| Little's law, with 35 ms | 22,346 | 1.8 / 1.9 s | From 22 to 35 s |

**The collector is what is left of the tail.** On one core a collection takes 0.3 to 0.4 s of CPU, and nearly every second with a wait over 300 ms had one.

| Tried in the model | Result |
| --- | --- |
| Let a long wait explain all of a payment's time | The transit fell to nothing in a stall, and the limit then spiralled down: 53% goodput afterwards, against 92% with two fifths always kept |
| A transit that rises over 10 s, to see other machines' queues for longer | Asking lengthens the transit, and the leanest 5 s fell from 91 to 86% |
| Begin to limit after 80 ms of a steep surge, and not 150 | Kept. The worst p99 of four seeds fell from 1.51 to 1.39 s |

The throughput counts HTLCs that their payers have committed. So the limit falls while peers are too starved to sign, which ends [unlisted-27](bugs/unlisted-27-admitted-payments-take-30-s.md) in the model.

## Full links

`saturate.toml --scale 0.008 --hub-machines 4 --hub-cores 4 --hub-shards 8 --hub-link-kbs 3600`, cut to 35 s, is offered 10,000 a second. A machine now also takes its full rests while the network is congested, since fuller turns send fewer bytes. That was not run alone.

| | Goodput by pairs of seconds | Admitted p99 | Cores' wait for their host |
| --- | --- | --- | --- |
| Before | 6,300 to 7,900 until 8 s, then 2,100 to 5,400 | 5.4 s | 964 s |
| After | 6,400 to 8,000 until 26 s, then 3,500 to 5,900 | 4.8 s, and 1.5 to 2.4 s until 24 s | 198 s |

**The aim is missed.** In both, a queue of over a second formed suddenly, with no handover or election. We suspect the third replica, whose link admission ignores, falling so far behind that it [copies its group](bugs/surge-2-full-links-between-machines.md). We did not confirm that.

## Slow machines

A machine on probation now takes leads from one that has no room, and a machine has room while it uses under 87% of its cores.

| On three machines of two cores | p99 clear / splicing, ms | `busy` answers |
| --- | --- | --- |
| The first three faults of `gray.toml` in 125 s, before | 15,299 / 19,793 | 149,097 |
| With Little's law and the rule for probation | 1,032 / 1,243 | 3,074 |
| The whole file, with all the changes. The cores waited 410 s | **1,004** / 941 | 1,119 |

**That still fails, by 4 ms.** The file asks for four machines, and was not run with them.
**`peak-loss.toml --hub-machines 4 --hub-cores 8 --load 2.4` failed too,** with a p99 of 8 s and no payment lost. Its cores waited 782 s, the peers' gates took up to 170 ms, and we had not measured that hub's capacity. It needs a quiet host.

## The number did not move

`harbor.toml --hub-cores 6 --load 1.7` with all the changes **failed,** with p99s of 958 and 1,435 ms, where the cores waited 228 s. It did not collapse: the limit was set at 122 s and lifted by 128 s, with 584 refusals.
Twenty payments failed, which is within the file's share. We did not check that they were those of the members that vanish.

About three quarters of the rush's late payments came from 120 to 131 s, with the settlement and the fee spike, and most of the rest with the second bump. The hub used 5.5 to 5.8 of its 6 cores throughout.
So that load has almost no margin, and any burst of other work makes a queue. Pacing the fee updates was not tried.

## The last second of the rush

It is no regression that we could find. With the rush cut to 30 s at `load` 1.4 and no settlement, 769 payments were late in it, and 1,692 with the hub of 0.5.0. At 1.9 there were 564, and in another run at 1.7 there were 4,239.
That run had the [peers' limit on dials](payments-before-the-crowd.patch), which took their gate from over 50 ms to 7 and left the hub's wait at 300. So the patch is no cure.
By our estimate, accepting 28,000 sockets and the least rate of handshakes cost over a second of CPU in half a second, on a hub that has a twentieth to spare. Nothing was changed.

## The memory

After 30 s of the rush, the live heap of three machines was 1,832 MB against 0.5.0's 1,555, and the collector doubles the difference. The records that wait for a checkpoint took about 115 MB more in the squashed tables and their indexes
than they had in packets and copies, and the channels kept in memory took 50 more. The rest was not attributed.

## What it costs

A checkpoint in a rush now lasts two to three times as long, so a restart during one replays up to 1.75 GiB of log, where it was 1.2. Its gain was not measured alone.
