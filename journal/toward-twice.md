# Toward twice the number

The aim is twice 0.5.0's payments for each core, for which a payment in the rush must cost about 240 us. This page has the runs at full size. Each change has its own entry, with its trials.

Until [the number](#the-number), all runs are `rush.toml --hub-cores 6` with `--profile`, on a quiet AMD EPYC host with AVX2 and fresh seeds. Every audit was exact, and no payment failed. The rows are microseconds for a payment, over the three machines.

## The first changes, against 0.5.0

Three alternating runs each at `load` 1.3. fb96541f has [fewer checkpoints and evictions](squashing.md), [resting by need](resting-by-need.md) and cheaper nonces.

| | fe792340 | fb96541f |
| --- | --- | --- |
| All | 516, 510, 506 | 489, 494, 498 |
| Connections and paging | 42, 41, 40 | 20, 21, 21 |
| Checkpoints | 41, 38, 36 | 8, 7, 7 |
| Raft, which now also indexes and squashes | 18, 17, 19 | 32, 33, 33 |
| The shard | 30, 30, 30 | 35, 36, 34 |
| Peak memory, MB | 4,230 to 4,424 | 4,927 to 5,093 |
| Clear p99, ms | 1,019, 1,019, under 1,000 | 1,065, 1,304, 1,184 |

**We had expected 36 us, and got 16.** Eviction saved its 20, but twice as many channels in memory cost the shard 5 and its other rows a little. Checkpoints saved 31, of which half only moved: every write must still be indexed once.
We had also expected squashing to lower the memory. It rose by 700 MB, and we have not traced how much of that is the channels.

The p99 got worse, nearly all of it in the last second, when the lab reconnects every phone. Between 2,000 and 2,500 payments were late there before, and 3,400 to 7,000 after. We do not know why.

## All the changes

71a9c25a adds [cheaper signatures](cheaper-signatures.md), one load of a channel for a visit, shorter shares, fewer pings and cheaper peers. These are single runs, and **none passed.** Those with 24 shards are of its parent.

| `load` | Shards | Payments a second | us | Median, ms | p99 clear / splicing, ms | Late in the last second |
| --- | --- | --- | --- | --- | --- | --- |
| 1.45 | 48 | 11,995 | 449 | 366 | 1,151 / 761 | 4,877 |
| 1.6 | 48 | 13,272 | 412 | 400 | 1,021 / 909 | 3,746 |
| 1.75 | 48 | 14,487 | 386 | 456 | 1,894 / 2,092 | 4,487 |
| 1.45 | 24 | 11,995 | 444 | 381 | 1,261 / 963 | 6,018 |
| 1.6 | 24 | 13,272 | 415 | 413 | 1,154 / 1,026 | 4,509 |
| 1.75 | 24 | 14,487 | 384 | 464 | 1,241 / 1,012 | 6,962 |

The last second alone now fails this file, at any of these loads. It is one of 60 here, and one of 290 in `harbor.toml`. Fewer shards gained nothing that these runs can show, so the default stays.

| At `load` 1.6 | us | 0.5.0 at 1.3 | Floor |
| --- | --- | --- | --- |
| The curve, and hashing transactions | 105 | 128 | 77 |
| Peers' sockets, Noise and pongs | 86 | 94 | 54 |
| Channel, switch, shard and mail, with loading their memory | 93 | 118 | 4 for the loading |
| Saving, checkpoints, Raft, the mesh and the log | 86 | 99 | 8 for the log |
| Connections and paging | 16 | 41 | 6 |
| Allocation, the collector and the rest | 26 | 30 | |
| **All** | **412** | **510** | **150** |

The two columns differ in load, and a payment gets cheaper as the load rises, so their ratio is not the gain of the code.

## The number

These are alternating runs of `harbor.toml --hub-cores 6`, in their order, with fresh seeds, AVX2 and exact books. Both hubs had the peers of 9f1fd152, which are cheaper than 0.5.0's. Each side raised its load after a pass, and lowered it after a failure.

| Hub | `load` | Verdict | For each core | us | Median, ms | p99 clear / splicing, ms | Peak MB | Cores' wait for their host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fe792340 | 1.4 | **Failed** | 1,271 | 647 | 395 | 14,533 / 23,833 | 4,140 | 478 |
| 9f1fd152 | 1.7 | **Failed** | 1,541 | 497 | 318 | 920 / 1,502 | 5,134 | 7 |
| fe792340 | 1.3 | Passed | 1,178 | 628 | 324 | 700 / 935 | 4,174 | 60 |
| 9f1fd152 | 1.6 | Passed | 1,451 | 528 | 315 | 733 / 954 | 5,179 | 4 |
| fe792340 | 1.4 | Passed | 1,269 | 591 | 328 | 747 / 976 | 4,383 | 9 |
| 9f1fd152 | 1.7 | **Failed** | 1,543 | 537 | 349 | 8,188 / 17,355 | 5,089 | 25 |

**The highest passes are 1.6 against 1.4, or 1.14 times.** Each is a single run, in steps of 0.1, and 0.5.0 was not tried at 1.5. The rush had suggested about 1.25.

In all three failures the late payments began at about 120 s. The last was a collapse and no near miss, on a host that was almost quiet, and we have not traced it.
A payment now allocates 30 kB on average, against 20. We suspect the shorter rests of the calm periods, since it allocates less than before in the rush.

## The number again

4c137b7e has [the limit by Little's law](littles-law.md). The method is the same, with its peers for both hubs and steps of 0.05. All runs had AVX2 and exact books.

| Hub | `load` | Seed | Verdict | For each core | us | Median, ms | p99 clear / splicing, ms | Failed payments | Peak MB | Cores' wait for their host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fe792340 | 1.4 | 77661 | **Failed** | 1,207 | 611 | 400 | Infinite / 27,372 | 107,339 | 4,242 | 1,423 |
| 4c137b7e | 1.65 | 74223 | **Failed** | 1,312 | 546 | 1,520 | Infinite / infinite | 313,312 | 5,646 | 2,485 |
| fe792340 | 1.35 | 91292 | Passed | 1,225 | 614 | 330 | 710 / 884 | 12 | 4,625 | 95 |
| 4c137b7e | 1.6 | 74364 | Passed | 1,451 | 514 | 306 | 687 / 888 | 15 | 5,063 | 6 |
| fe792340 | 1.4 | 89597 | **Failed** | 1,268 | 595 | 330 | 789 / 1,055 | 10 | 4,437 | 10 |
| 4c137b7e | 1.65 | 67980 | **Failed** | 1,497 | 509 | 318 | 774 / 1,129 | 19 | 5,043 | 15 |

**The highest passes are 1.6 against 1.35, or 1.19 times. The number itself has not moved.** 0.5.0 missed 1.4 by only 55 ms and passed it above, so 1.14 remains the cautious ratio.

The first two runs lost much of their cores to the host, and were late from long before the rush. The last two failed on the splicing p99 alone, with most of their late payments from 143 to 152 s.
We did not check why the 10 to 19 payments failed in the other four, which is within the file's share. The fault workloads were not run on this commit.

## Under faults

One run each of 92a438bd at full size, with `--hub-cores 6` on a quiet host. The books were exact, and no payment failed.

`restart-storm.toml` passed, with p99s of 572 and 600 ms. Its longest convergence was 14.4 s, where an earlier release's was 7.8.

**`gray.toml` failed.** The clear p99 was 2,644 ms and the splicing p99 17,094, against 1,000. Those that the pause hit had 2,148, against 2,000. It had 656,014 reconnections of channels, and took 7.6 GB.
Its earlier passes had four machines of 8 cores, so two survivors of 2 cores may simply be too few. We ran no control on 0.5.0, so a regression is not ruled out. The changes that bear on it are the rests by need, the rules for a full network, the lanes and the longer segments.

That failure, the collapse, the last second and the memory were [traced later](littles-law.md).

## What we got wrong

**The flat payment path was to save 70 us.** [A cold visit](a-visit-to-a-channel.md) turned out to cost the channel 7 us without the curve and the store, and not 30. The rest of a visit is spread over the shard, the switch and saving, with nothing over half a percent.

What is left that could be large changes the protocol or the transport: [fewer HTLC signatures](htlc-signatures.md), and fewer system calls for each message.
