# The baseline

Commit **35dace8** is the first that passed the main benchmark. Later versions are measured against it. It has had no tuning.

    splicelab bench ../shared/workloads/harbor.toml --scale 0.1

One run, on a 32-core AMD EPYC with ext4. The hub was three processes with 18 shards, on 16 cores; 4,800 peers shared four
processes on the other 16. Builds and tests were running on the same host, so take the CPU figure as an upper bound, and run both
commits alternately for any comparison.

| | |
| --- | --- |
| Payments a second | 542.1, or 33.9 per hub core given |
| Hub CPU per payment, three replicas | 10,704 us |
| Bytes written per payment, three replicas | 64,910 |
| Hub memory at its peak | 714 MB |
| p50 / p99, clear | 218 / 528 ms |
| p50 / p99, splicing | 264 / 597 ms |
| p99, paused and waking | 1,234 and 2,322 ms |
| Longest pause, and p99 | 297 and 212 ms |
| Longest convergence | 1.7 s |
| `largest_settlement`, `max_candidates` | 300, 4 |
| Settlements confirmed, splices locked | 3, 893 of 900 (the other 7 misbehaved) |
| Retries | 53,172 for 162,586 payments |

That is no better than lnd's 7.6 ms per payment without replicas, and 21 times our target. It is a lightly loaded hub: 30 payments
a second per shard leaves nothing to batch, so each step pays for its own record, flush and wake-ups on three machines. In a profile
of an earlier run, system calls and futexes took 34% of the time and the curve 24%.

## Against 9f75ae4

    splicelab bench ../shared/workloads/saturate.toml --scale 0.002 --hub-cores 12

That is 2,500 payments a second on 100 channels, with one settlement bumped twice. Six runs of `harbor.toml` did not fit in the
time, and the baseline failed a first try at scale 0.003 (cut to 22 s, on a busy host). The size favours the baseline: full channels
batch by themselves, and a hub that could carry ten times as much has near-empty turns. Bytes are for three replicas.

Alternately, on a 32-core AMD EPYC that ran nothing else. It turned out to have **no AVX-512 IFMA**, so both used libsecp256k1, and
this is also the figure for the scalar back end. It was a virtual machine, and in runs 1, 3 and 6 its cores waited 348, 679 and 142 s
for their host's.

| Run | Commit | Result | CPU per payment, us | Bytes | p99 clear / splicing, ms | Longest pause, ms | Peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 35dace8 | Passes | 2,615 | 22,720 | 558 / 585 | 283 | 383 |
| 2 | 9f75ae4 | Passes | 1,474 | 9,653 | 582 / 625 | 256 | 887 |
| 3 | 35dace8 | Passes | 2,444 | 21,667 | 593 / 628 | 223 | 409 |
| 4 | 9f75ae4 | Passes | 1,343 | 9,958 | 572 / 610 | 244 | 855 |
| 5 | 35dace8 | Passes | 2,586 | 24,752 | 529 / 550 | 218 | 377 |
| 6 | 9f75ae4 | Passes | 1,467 | 9,455 | 589 / 628 | 276 | 860 |

By the medians, CPU is 0.57 of the baseline's and bytes 0.42. The p99 is about 25 ms worse, within the baseline's range, and memory is 2.2 times.

The same with IFMA, and 9fe0281, on 24 cores of a host that builds and tests were sharing. *Load* is the load average at a run's end.

| Run | Commit | Load | Result | CPU per payment, us | Bytes | p99 clear / splicing, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 35dace8 | 115 | Fails on p99 | 1,135 | 19,856 | 2,222 / 2,141 |
| 2 | 9fe0281 | 97 | Passes | 683 | 7,650 | 762 / 835 |
| 3 | 35dace8 | 130 | Fails on p99 | 1,197 | 20,065 | 2,594 / 2,931 |
| 4 | 9fe0281 | 52 | Passes | 903 | 9,703 | 581 / 609 |
| 5 | 35dace8 | 34 | Passes | 2,348 | 24,987 | 550 / 566 |
| 6 | 9fe0281 | 32 | Passes | 922 | 9,482 | 580 / 616 |

Only the last pair is alike, at 0.39. We took a busy host to give an upper bound on CPU, as the top of this page says, and that was wrong: a
starved hub finds more work at each turn, and its cost per payment can halve. A CPU figure means little without the run's latency.

## Against lnd

`TestCompare` in `internal/lab/interop` puts eight `spliced` phones, each a process with one channel, around a hub. Clients outside them
make an invoice at one phone and pay it from another, through the public API, with a fixed number in flight and no added round trip. Two
payments in five are below the dust limit. Every preimage, amount and fee is checked, and then both ends of every channel. The hub is
lnd 0.21.99-beta, or three machines with the settings of `spliced init`, which include 48 shards. Both flush to ext4.

The phones are ours in both cases, so that the traffic is the same and the peers are never the limit. Two things remain unequal. Our
phones send our hub short onions and lnd full ones. And our phones do not wait on a timer before they sign, as lnd peers would, so
lnd may see more rounds than among its own kind. We did not run it with lnd peers.

All of this ran on 24 cores of the shared host with IFMA, which was never quiet. That hurts rates and latencies most.

### Finding lnd's best

One run each, of 15 to 40 s, at a load average of 87 to 141. *Slow* is a commit interval of 0.5 or 1 s with batches of 300.
*Lean* is `GOGC=800`, `GOMAXPROCS=4` and `--db.no-rev-log-amt-data`.

| Settings | Channels | In flight | Payments a second | CPU per payment, ms |
| --- | --- | --- | --- | --- |
| Its defaults, with bbolt | 8 | 128, 512, 1,024 | 84, 69, 69 | 14.3, 14.3, 21.8 |
| Slow, `GOGC=400` | 8 | 128, 512, 1,024 | 89, 82, 112 | 13.1, 12.3, 12.5 |
| Slow, SQLite with native SQL | 8 | 128, 512 | 46, 48 | 22.1, 17.0 |
| Slow, lean | 4 | 64, 128, 256 | 64, 92, 87 | 13.4, 11.3, 14.2 |
| **Slow, lean** | **8** | 128, **256** | 89, **87** | 11.8, **10.9** |
| Slow, lean | 16 | 256, 512 | 74, 96 | 14.3, 12.2 |
| Slow, lean | 32 | 512, 1,024, 1,024 | 67, 112, 60 | 13.2, 13.2, 16.4 |
| Lean, with its default batching | 8 | 256 | 121 | 11.6 |
| Slow, `GOGC=400`, on tmpfs, so that no flush is real | 8 | 128, 512, 1,024 | 119, 103, 123 | 9.9, 9.2, 9.7 |

We kept the row in bold, though batching made no difference beyond the noise. Postgres was not tried. In a profile of that row, database
transactions were 40% of the CPU, and the onion's ECDH, which derives the node key inside one of them, 20%.

Our first harness counted what finished within a window. lnd completes payments in bursts, and some windows saw almost none: 0 to 22 a second,
at 23 ms to 7 s of CPU each, with a load average above 170. Those runs are void. A load now runs until its last payment has ended.

### The runs

Alternately, 30 s each, with 9fe0281. Each cell has the six runs in order.

| | lnd, 256 in flight | spliced, 256 | spliced, 1,024 |
| --- | --- | --- | --- |
| Load average | 115, 73, 60, 32, 51, 60 | 117, 87, 43, 46, 59, 83 | 89, 104, 42, 56, 73, 95 |
| Payments a second | 127, 124, 213, 198, 124, 108 | 1,797, 1,401, 2,565, 2,528, 1,507, 1,071 | 7,509, 2,233, 5,789, 4,001, 1,864, 1,480 |
| Hub CPU per payment, ms | 12.8, 13.2, 11.5, 11.1, 14.8, 16.3 | 0.88, 1.10, 1.17, 0.84, 1.07, 1.26 | 0.48, 0.57, 0.56, 0.44, 0.64, 0.71 |
| p50, ms | 1,647, 1,587, 937, 1,035, 1,694, 1,865 | 111, 153, 78, 80, 133, 199 | 106, 358, 132, 194, 419, 520 |
| p99, ms | 4,752, 5,571, 4,564, 3,535, 4,691, 6,030 | 256, 281, 170, 171, 309, 412 | 172, 720, 331, 397, 871, 1,147 |
| Written per payment, sockets included, kB | 307 to 328 | 6.2 to 6.4 | 6.0 to 6.1 |
| Charged to the disk, kB | 2,042 to 2,342 | 9.2 to 9.4 | 7.2 to 7.3 |
| Hub memory, GB | 0.4 to 0.5 | 1.5 to 3.9 | 2.1 to 5.2 |

Pair by pair at 256 in flight, lnd spends 14.5, 12.0, 9.8, 13.1, 13.8 and 12.9 times the CPU. More in flight does not help lnd, and
with each at its better load the ratio of the medians is 23. The 7.6 ms in `../shared/design/speed.md` is below anything that we saw;
against that the ratios are 7 and 13.5. The kernel charges lnd seven times what it wrote, probably by whole folios of the page
cache, so we quote the smaller figure. Our hub's memory is mostly the collector's headroom of 64 MiB for each of 24 threads on each machine.

**A quiet hub has no advantage in CPU.** Three runs each:

| | Hub CPU per payment, ms | p50, ms | Load average |
| --- | --- | --- | --- |
| spliced, held to 100 a second | 13.2, 17.6, 19.4 | 27, 21, 18 | 118, 57, 35 |
| spliced, one at a time | 21.2, 25.8, 21.8 | 20, 20, 16 | 104, 61, 43 |
| lnd, one at a time, signing at once | 47.7, 48.4, 45.1 | 168, 165, 118 | 93, 98, 96 |
| lnd, one at a time, with the slow batching | 50.7, 57.9, 57.0 | 1,104, 1,095, 1,105 | 143, 88, 102 |

At lnd's peak rate our three machines spend as much as it does, or more. They use 0.3 of a core when idle, and the rest is
system calls and wake-ups, for steps that have nothing to share a flush or a packet with.

### Again, with full onions for both

The runs above sent our hub short onions, on a busy host. These are at 3f185a5 with `-onions full -phones 8 -measure 20s`, alternately, on a virtual machine of 8 cores with IFMA that ran
nothing else. The hub, the phones and the clients shared it. lnd had the settings in bold. Each cell has the three runs in order.

| | lnd, 256 in flight | spliced, 2,048 | lnd, 100 a second | spliced, 100 a second |
| --- | --- | --- | --- | --- |
| Payments a second | 139, 152, 162 | 3,471, 3,653, 3,881 | 98, 98, 98 | 100, 100, 99 |
| Hub CPU per payment, ms | 17.7, 16.8, 15.7 | 0.324, 0.307, 0.308 | 22.8, 22.8, 23.3 | 8.1, 6.0, 6.5 |
| p50, ms | 1,498, 1,332, 1,256 | 460, 443, 423 | 541, 476, 584 | 125, 125, 123 |
| p99, ms | 4,218, 5,024, 4,008 | 831, 758, 686 | 858, 720, 902 | 159, 158, 149 |
| Written per payment, kB | 335, 328, 332 | 6.0 | 425, 446, 410 | 7.2, 7.1, 7.2 |
| Hub memory, MB | 487, 495, 491 | 869, 870, 910 | 425, 388, 429 | 192, 184, 191 |

At each one's best, lnd spends 55, 55 and 51 times the CPU, where the target was 30. A trial just before gave lnd 21.7 ms with 2,048 in flight, and our hub 0.62 ms with 256, which is 28 times less than lnd's 17.5
at that load. lnd costs more here than on the other host, whose lowest figure on ext4 was 10.9 ms. We did not search its settings again. Our rate is the machine's limit, and the phones take four times the hub's CPU.

**At 100 a second the ratios are 2.8, 3.8 and 3.6, and the target of 5 is missed.** In a profile of the trial, the shards' steps were under a fifth of the hub's CPU. Go's scheduler and the log were a fifth each,
and sending a seventh. Those are the cost of turns on three machines, which [only a longer rest](quiet-hub.md) would cut, and lnd has no replicas. The rest is also why our median is 125 ms, where it was 21.

## Through the public API

[A later entry](own-payments.md) has newer figures.

The first run of the harness found a fault that the lab could not, since the lab adds its invoices without route hints. `CreateInvoice`
listed the channels for its hints, and the listing scanned the store for closed ones. A scan walks every write that has not been
checkpointed, so it took 66% of a busy phone's CPU. It now asks for live channels only (a4f7152). With 1,024 in flight, one run each:

| | Payments a second | p99, ms | CPU of payer and payee, us | Load average |
| --- | --- | --- | --- | --- |
| Before | 468 | 7,238 | 3,760 | 138 |
| After | 3,563 | 497 | 1,363 | 91 |

Other scans, such as `ListChannels` itself, still pay for that walk.

What the API costs was measured twice. In a profile of the phones after the fix, 40% of the CPU is under the HTTP server, which at 1,363 us is
about 550 us for the two calls of a payment: 27% for HTTP/2 and Connect, and 10% for writing and reading the BOLT 11 text. And at 2,000 payments a second:

| CPU of payer and payee, us | Three runs | Load average |
| --- | --- | --- |
| Through the API, `-loads 1024@2000` | 2,830, 2,118, 2,795 | 75, 92, 53 |
| In process, `splicelab bench workloads/speed/in-process.toml --lone-peers 8` | 1,442, 1,857, 1,485 | 74, 61, 63 |

The second difference overstates the API's part, because the lab also sets its peers' threads and heap. Nothing else in the profile stood out.

The hub as payer and as payee, through the API of all three machines, with 1,024 in flight for 20 s:

| | Payments a second | Hub CPU per payment, us | p99, ms | Written, kB | The phone's CPU, us | Load average |
| --- | --- | --- | --- | --- | --- | --- |
| Sends | 3,248, 3,096, 3,390 | 1,198, 1,357, 1,240 | 496, 519, 562 | 14.0, 14.1, 13.8 | 698, 789, 721 | 90, 74, 77 |
| Receives | 2,611, 3,355, 2,834 | 1,076, 1,043, 992 | 521, 424, 491 | 21.0, 22.5, 24.4 | 785, 795, 775 | 120, 84, 94 |

Either costs the hub about twice a forward. Receiving writes almost four times as much; we did not find out what those bytes are.
