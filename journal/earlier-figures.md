# The figures of earlier releases

These are the measurements that the manual of 0.5.0 gave, and "this release" below means that one or 0.4.0, as each section says. [Performance](../docs/performance.md) has the current ones.

Each figure is from `splicelab bench FILE` with the flags shown. The files and [their format](../workloads/benchmark/FORMAT.md) are in `workloads/benchmark/`.
[Operations](#figures-on-separate-machines) has figures for more machines.

The figures depend on these conditions:

- The hub runs [as it ships](../docs/internals/lab.md#settings): three processes, 48 shards and three replicas of everything. Its CPU and bytes count all three.
- Signatures, sockets and flushes are real at both ends, and every payment is audited.
- Both ends are `spliced` and use [short onions](../docs/internals/protocol.md#short-onions). Merchants, and phones that are online, say that they are [in the foreground](../docs/wallets.md#the-foreground), which saves commitments.
- The machines are virtual and otherwise idle: AMD EPYC on ext4, with AVX-512 IFMA unless a section says AVX2. A *wait for their host* is the time, summed over all cores, for which they were ready but not running. The same program on the same machine can vary by half within an hour, so trust the ratios more than the times.

## The main job

**On six cores the hub forwards 7,339 payments a second, or 1,223 for each core, while it settles and fee-bumps 300 splices.** That is the average over `harbor.toml`, whose rush reaches about 11,500 a second.

These are all four runs of a search for the highest `--load` at which `harbor.toml --hub-cores 6` passes. They ran commit d486b953 with AVX2, on one host of 32 cores whose other 26 ran the peers.
Other tenants took much of the host's CPU during both failed runs, so those do not show the hub's limit on a quiet host. Every balance was exact in all four.

| `--load` | Verdict | Cores' wait for their host | Payments a second | CPU per payment | Median, clear | p99 clear / splicing | Longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.3 | Passed | 8 s | 7,070 | 608 us | 335 ms | 716 / 914 ms | 324 ms |
| 1.35 | Passed | 17 s | **7,339** | 572 us | 335 ms | 692 / 837 ms | 349 ms |
| 1.4 | **Failed:** 71% of payments succeeded | 4,853 s | 5,336 | 691 us | | Unbounded | 1,648 ms |
| 1.5 | **Failed:** 95% succeeded | 1,665 s | 7,711 | 636 us | | Unbounded | 610 ms |

With IFMA, one run of b3927e9d at `load` 1.6 carried 8,708 a second at 551 us, on a host that also ran some light tests. It **failed** only its splicing p99, with 1,067 ms.

Those figures are of 0.4.0. At `load` 1, this release [uses the same CPU](release-comparisons.md#050-against-040) in alternating runs of `rush.toml`. It passed `harbor.toml` on a quiet host, and missed its splicing p99 by up to 169 ms on busy ones.

| At `load` 1.35 | |
| --- | --- |
| Payments that failed | 11 of 2,200,230, in a run in which seven members stall or vanish |
| 300 splices, from the order to the broadcast | 1.7 s for the first, and 5.5 s at most |
| A payment | 8.1 kB written, 1,466 bytes of records on each replica, and 73 allocations of 20 kB in all |
| Peak memory, three machines | 4.3 GB |

A payment costs less the busier the hub is, because its turns and curve batches are fuller. The floor for the primitives alone (curve, hashing, sockets and log) was
counted as 152 us for a payment in the rush with AVX2. For 0.2.0 with IFMA it was 114 us, and 36 us over full channels. [The journal](near-the-limit.md#costs-and-floors) says where the rest goes.

`pockets.toml` suspends phones without notice. With nine members in ten asleep, a settlement was broadcast after 17 to 20 s. That was measured shortly before 0.2.0, at f212c0f.

## Against the last release

On the same kind of host, 0.3.0 failed `harbor.toml --hub-cores 6` at `load` 0.5, 0.36 and 0.29, in one run each. Its latency was within the limits at 0.36, but not at 0.5.
By latency alone, this release thus carries between 2.7 and 3.75 times as much. That is only an estimate, because 0.3.0 has no passing run and the two did not run alternately.

On channels that each carry 50 payments a second, the comparison is from e1634a9a, an early commit of 0.4.0. It and 0.3.0 ran shortened copies of `saturate.toml` and `three-candidates.toml` three times, alternately,
with `--scale 0.006 --hub-cores 6` and AVX2. That is 7,500 payments a second. Other tenants took CPU from the host throughout. Each ratio is the median of three pairs, with their range, and none met its aim.

| For each payment | Ratio | Aim |
| --- | --- | --- |
| Hub CPU on `saturate.toml`, against 0.3.0 | 0.67 (0.59 to 0.76) | 0.5 |
| Peers' CPU on `saturate.toml`, against 0.3.0 | 0.95 (0.88 to 1.14), which shows no gain | 0.6 |
| Hub CPU with three candidates, against none | 1.28 (1.22 to 1.38) | 1.25 |

In those short runs **the hub wrote 1.9 times as much to disk as 0.3.0.** The difference is the zeros that the log writes ahead of itself, until it recycles its segments after about 512 MiB.
[The journal](release-comparisons.md) has every run, and the comparisons of earlier versions.

## Outside payments

`workloads/speed/rush-outside.toml` is the whole rush with its settlement of 300 splices, plus 2,000 payments a second [to and from other nodes](../docs/internals/lab.md#outside-payments) over 200 public channels.
One in a hundred of those hangs for up to 40 s. The other nodes are spliced nodes that speak only the standard protocol, because lnd cannot carry that rate.

This is one run of 68e4300a, an early commit of 0.4.0, with `--hub-cores 10`, on a quiet host of 32 cores with AVX2. **It passed, but only 4 ms under the limit for payments inside the hub, so another run may fail.**
None of its 688,080 payments failed, every balance was exact, and the longest pause was 626 ms. The hub used 752 us of CPU for each payment, over both kinds.

| | Payments a second | Median, clear | p99, clear | Limit |
| --- | --- | --- | --- | --- |
| Inside the hub | 8,282 | 474 ms | 996 ms | 1,000 ms |
| Outside | 1,988 | 698 ms | 1,373 ms | 2,000 ms |

`outside-only.toml` has the outside payments alone. Cut to 15 s and on three cores, each cost the hub 1,303 to 1,359 us of CPU over three runs, and 5.1 kB of records on each replica.
The lab's graph is small, so add [a search](../docs/internals/network.md#finding-routes) for each payment into the main network.

## A million channels

`million.toml` has a million channels, of which 96% are offline. Its peak is 20,000 payments a second, with ten settlements open, and one machine loses power at that peak.
This is one run of commit 1b93aed0 at `load` 1, [across hosts](../docs/internals/lab.md#across-hosts): five hub machines of 8 cores, and twelve for the peers.
Their traffic went through tunnels in user space, which shared those cores, and a round trip between hub machines took 6 to 25 ms.

**The hub carried that load and lost nothing, but the run failed its latency limits.** None of its 3,601,623 payments failed, all 3,000 splices locked, and every balance was exact.

| | Result | Limit or aim |
| --- | --- | --- |
| Payments a second, over the whole run | 15,124, at 847 us of CPU each | |
| p99, clear / splicing | **1,094 / 1,223 ms** | 1,000 ms |
| p99 of the payments that the power cut hit | **7,385 ms** | 2,000 ms |
| Failover, until every shard answered | **2.5 s** | 1 s |
| Longest pause, and longest convergence | 649 ms, and 6.2 s | 2 s, and 60 s |
| Peak memory, five machines | 13.0 GB | |
| Heap for each channel when all are offline, with the machines' fixed buffers but without 668 MB of curve tables | **742 bytes** | 300 bytes |
| CPU for a block that touches no channel | 18 ms | 20 ms |
| `GetBalance` | 28 ms | 50 ms |
| Fresh metrics, at rest and at worst under load | 24 and **415 ms** | 200 ms |

A shortened run with 200,000 channels on one host, with three cores for each of five machines, passed with a clear p99 of 684 ms and a failover of 0.58 s.
[The journal](five-machines.md) says when the late payments came, and where the CPU went.

## A lost zone

`workloads/speed/zones.toml --hub-cores 12` has 50,000 channels on six machines, in three [zones](../docs/zones.md) that are 10 ms apart. One zone is destroyed at 5,000 payments a second, while a settlement is being signed.
One run of b3927e9d, with all six on one host, passed with every balance exact. Every shard answered again after 1.2 s, no payment failed, and the slowest took 3.0 s.

Later in that run one of the four survivors restarts on an old disk, and another on an empty one. The hub then has no majority until they catch up, which took 12 s and 8 s.
Payments took up to 30 s meanwhile, and 128 of the run's 242,712 failed. Groups of six now [drop a lost voter](../docs/zones.md#where-replicas-go) to keep their majority, which has been run only at a small scale.

## Overload

**`pockets.toml` passes at full size, and `restart-storm.toml` does in some runs. `surge.toml` and `peak-loss.toml` do not.** On a quiet host, the hub keeps about 90% of its capacity in a surge, and pays every payment within 5 s when a machine dies.
It misses the latency limits in both cases. On a host that takes much of its CPU away, goodput collapses.

Each row is one run of a whole file, on a host of 32 cores with AVX2 whose other cores ran the peers. Except where a row names a commit, the runs are from several builds of 0.4.0, and every balance was exact in those below the first two.
The *capacity* is the highest rate of `workloads/speed/capacity.toml` at which under 1% of payments were slow for three seconds in a row.

| Workload | Machines and cores of each | Cores' wait for their host | Result |
| --- | --- | --- | --- |
| `capacity.toml` | 3 of 1 | 50 s | A capacity of 4,400 payments a second |
| `capacity.toml --load 3` | 4 of 2 | 5 s | A capacity of 13,300 a second |
| `surge.toml`: 20,000 a second for 20 s | 3 of 1 | 53 s | **Failed.** Goodput was 4,017 a second, and 3,580 in the leanest 5 s. Admitted attempts had a p99 of 2.4 s, against an aim of 1.5 s. New payments were normal 33 s after the surge, which is 3 s after its last payer gave up. The longest pause was 339 ms |
| `peak-loss.toml --load 2`: 10,000 a second, or 75% of the capacity | 4 of 2 | 30 s | **Failed.** All 1,499,178 payments succeeded, the slowest in 3.8 s, and the three survivors carried the whole load. But those that the kill and the freeze hit had a p99 of 2.1 and 2.4 s, over the limit of 2 s, and those on splicing channels 1.25 s, over 1 s |
| `restart-storm.toml`, at 3a7a5266 | 3, sharing 6 | 32 s | **Passed.** No payment failed, and all 20,000 channels converged in 7.8 s. The p99 was 652 ms clear and 733 ms splicing. [Two earlier runs](release-comparisons.md#050-against-040) missed the limit of 1 s |
| `pockets.toml`, with 10 cores for the peers | 3, sharing 6 | 5 s | **Passed,** with a p99 of 730 ms and a longest pause of 703 ms |
| `hot-channel.toml` | 3, sharing 6 | | **Passed.** One channel carried 1,500 payments a second, with a p99 of 355 ms |
| `surge.toml --load 0.9`, on a starved host | 3 of 1 | 1,335 s | **Failed.** Goodput was 822 a second, and admitted attempts had a p99 of 26 s |
| `peak-loss.toml --load 1.9`, on a starved host | 4 of 2 | 3,106 s | **Failed.** 41% of the payments failed |

Give the machines cores of their own with `--hub-machines M --hub-cores N --own-cores`, where `N` is their total.

No hub can pass `surge.toml` at four times its capacity. The file requires 99.9% of all payments to succeed, but its surge brings 80 s of work, and the last payer gives up 50 s after it began. So read its goodput and latency instead.
The quiet run also missed two p99 limits after the surge: 1.2 s for clear payments, and 8.1 s for those to sleeping phones. Its last second, in which 30,000 phones connect at once, weighs heavily in the 20 s that are judged.

The journal compares the designs for [admission](admission.md) and for [reconnections](reconnecting-crowd.md).

## The curve

Microseconds for one operation in a batch of 32, by `go test -run '^$' -bench Run ./internal/curve` at 2ad0075, shortly before 0.2.0.

| | Key from secret | Tweak-add | Sign | Verify | ECDH | Mixed |
| --- | --- | --- | --- | --- | --- | --- |
| AVX-512 IFMA | 1.2 | 1.9 | 2.3 | 6.0 | 4.1 | 3.8 |
| AVX2 | 5.2 | 6.5 | 6.1 | 21 | 19 | 10.5 |
| libsecp256k1 | 17 | 24 | 23 | 45 | 41 | 29 |

A commitment's signatures are checked in about half the time shown for the vector code, because each channel key has [a table](combs.md).

Two long tests hold the vector code to libsecp256k1 and to constant time:

    go test ./internal/curve -run RandomOperations -timeout 0 -operations 100000000
    go test ./internal/curve -run TimingIs -timeout 0 -timings 500000

## Against lnd

Outside clients pay invoices through the public API of eight phone processes, with no added round trip. The hub is one lnd 0.21.99-beta on bbolt with tuned batching and no replicas,
or three machines of 3f185a5, from shortly before 0.2.0, as `spliced init` makes them. Both are sent full onions. The hub, phones and clients shared one otherwise idle virtual machine of 8 cores, with IFMA and ext4.
Each row is the run with the most CPU, of three alternating runs of 20 s. *Written* includes sockets.

    SPLICED_LND=/path/to/lnd go test ./internal/lab/interop -run 'Compare/(lnd|spliced)' -v -timeout 0 \
        -phones 8 -onions full -measure 20s -loads 256@100,256,2048

| Hub | In flight | Payments a second | Hub CPU per payment, and its best run | p50 / p99 | Written per payment |
| --- | --- | --- | --- | --- | --- |
| lnd | 256 | 139 | 17.7 ms (15.7) | 1,498 / 4,218 ms | 335 kB |
| spliced | 2,048 | 3,471 | 0.324 ms (0.307) | 460 / 831 ms | 6.0 kB |
| lnd, held to 100 a second | | 98 | 23.3 ms (22.8) | 584 / 902 ms | 410 kB |
| spliced, held to 100 a second | | 100 | 8.1 ms (6.0) | 125 / 159 ms | 7.2 kB |

At each one's best load, lnd spends 51 to 55 times the CPU on a payment. More in flight does not help it. At 100 a second it spends 2.8 to 3.8 times as much, short of the aim of 5.
[The journal](baseline.md) has every run, and lnd's other settings.

## The hub's own payments

These are from the same machine and the same commit before 0.2.0, with `-run Compare/own -phones 4 -loads 1024`. Each row is the worst of three runs.

| Through the API, the hub | Payments a second | Hub CPU per payment | p50 / p99 | Written per payment |
| --- | --- | --- | --- | --- |
| Pays an invoice | 3,314 | 973 us | 253 / 423 ms | 16.6 kB |
| Makes an invoice and is paid | 3,478 | 757 us | 223 / 374 ms | 15.4 kB |

That is 3 and 2.4 times a forward. HTTP/2 and Connect are a fifth of it, and a quarter of a busy phone's CPU.
With 200,000 invoices on an idle hub, a page takes 60 ms, a search by status or `external_id` 0.2 s, an export 1.8 s and pruning them all 1.3 s (545f382, one run).

## Measured only on the first release

These come from shortly before 0.1.0. The files are in `workloads/speed/`.

One payment through an idle hub took 12 ms at the median (`one-at-a-time.toml`, 09bbf14).

An idle connected channel took 22 kB of resident memory over three replicas (`connected.toml --hub-cores 3`, 8b237db). From the ninth minute to the
thirtieth, the hub's 50,000 went from 955 to 1,031 MB resident, and its live heap stayed between 350 and 371 MB. That run failed its latency limit
while other programs had its cores.

## Figures on separate machines

Each row is one passing run of [`splicelab bench` across hosts](../docs/internals/lab.md#across-hosts), with three replicas, at commit 4f6081f unless it says otherwise; `--load 10` is at cc128d9. The machines were
virtual, with 8 AMD EPYC cores, AVX-512 IFMA and flushes of 1 ms. Their speeds differed by up to two times. Their traffic went through a tunnel in user space, which took
up to 1.5 cores of each and added up to 10 ms to a round trip. Where the hub had fewer than 8 cores of a machine, the tunnel had the rest.

| File and flags | Payments a second | Hub machines x cores | Cores used | Peers' machines | p99 clear / splicing | Longest pause | Converged after the power cut |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `harbor.toml --lone-peers 2000` | 5,441 | 4 x 8 | 7.2 | 6 | 726 / 821 ms | 372 ms | |
| `harbor.toml --load 10` | 54,414 | 24 x 4 | 33.7 | 32 | 808 / 841 ms | 384 ms | |
| `slow-disk.toml`, at 1808eb6 | 5,064 | 4 x 8 | 4.2 | 5 | 1,006 / 1,072 ms | 512 ms | 10.7 s |
| `gray.toml`, at 186f83f | 5,097 | 4 x 8 | 5.2 | 5 | 673 / 653 ms | 889 ms | |
| `restart-storm.toml`, just before 186f83f | 2,000 | 4 x 8 | 3.7 | 10 | 625 / 625 ms | 423 ms | 7.9 s |
| `restart-storm.toml` on one process, with 18,000 connections and 20,000 channels | 1,997 | 1 x 8 | 2.0 | 4 | 704 / 750 ms | 660 ms | 7.6 s |
| `three-candidates.toml --scale 0.03`, just before 186f83f | 37,500 | 4 x 8 | 10.3 | 10 | 787 / 825 ms | 423 ms | |
| `three-candidates.toml --scale 0.1` | 125,000 | 24 x 5 | 43.3 | 32 | 773 / 830 ms | 526 ms | |
| `saturate.toml --scale 0.23 --hub-shards 96`, at 3010a419 | 287,500 | 24 x 8 | 53 | 48 | 836 / 854 ms | 430 ms | |
| `saturate.toml --scale 0.41 --hub-shards 176`, at 3010a419 | 512,500 | 44 x 8 | 97 | 84 | 886 / 883 ms | 325 ms | |

**512,500 payments a second is the most that has passed.** Four machines passed `saturate.toml` at 15,000 each, and [collapsed at 25,000](five-machines.md).
The hub of 24 carried 80% of that passing rate on each machine, and the hub of 44 carried 78%. Neither was tried at a higher load.
A peer in a process of its own is 45 MB resident, of which 14 MB is not the shared program.

These faults were done to one of four machines from outside, at 5,100 payments a second on 50,000 channels, while a settlement was open. Nothing was lost, and there was no election.

| Fault | Its leads had left after | Over 1% of payments took over 1 s for |
| --- | --- | --- |
| 120 busy loops on its 8 cores | 8 s | 9 s |
| Its packets 60 ms late, and 2% lost | 5 s | 6 s |
| Its disk held to 20 operations and 2 MiB a second | 5 s | 3 s, and for 2 s more half a minute later |

In `gray.toml` one of four machines freezes. Its payments of the first second had a median of 0.83 s and a p99 of 1.7 s, and the p99 of the others rose by 6%.
Idle phones find out at their next ping, so the last channel converges after 11 s. Three machines 5 ms apart carried the same load on 20,000 channels with a p99 of 745 ms.

Beside `harbor.toml`'s traffic on four machines, one of which was killed meanwhile, 1,000 [new users](../docs/liquidity.md) who arrived over 30 s were all paid within 33 s. Each waited 2.1 s at the median and 4.0 s at p99 (f9256ff).

The journal has the runs that failed: [for speed](many-hosts.md), and [for faults](faults-at-full-size.md).

## Growing a hub

    splicelab bench workloads/speed/growth.toml --hub-cores 22 --hub-shards N

A hub with 10,000 channels and 1,000 payments a second gains 21 machines at once, and is later drained back to three. Settlements of 300 splices are open and are bumped meanwhile.
The 24 processes shared 22 cores of one AMD EPYC host, with AVX2. Each column is one run, in which no payment was excused.

| Shards, before and after | 48 to 96 | 12 to 96 |
| --- | --- | --- |
| Settled after the growth; after the drain | 17 s; 25 s | 25 s; 24 s |
| Longest that one of 24 probed slots did not answer | 0.83 s | 0.33 s |
| Longest pause | 0.78 s | 0.84 s |
| Of 169,843 payments: failed; over 1 s; the slowest | 0; 1,348; 2.9 s | 0; 1,129; 4.0 s |
| p99 of payments on splicing channels; on the others | **1,036 ms, which fails the workload's limit of 1,000**; 934 ms | 868 ms; 878 ms |

Both audits were exact, and so were the exports and listings that were taken during the changes. Expect each peer to reconnect up to about ten times in so large a change, mostly because leaders move.

## Lists

```sh
splicelab bench workloads/speed/listings.toml --listings
```

That asks one machine for each list in turn, in pages of 1,000, while a hub of three forwards 2,009 payments a second on 50,000 channels and
settles 300 splices. It is one run at fe147be, on 24 AMD EPYC cores that other work shared, 9 of them the hub's. The hub is given 5,000 invoices
and 5,000 payments, and has no splices of its own.

| Milliseconds, of about 100 answers each | Median | Slowest |
| --- | --- | --- |
| `ListChannels` | 43 | 93 |
| `GetChannel`, by id | 49 | 89 |
| `ListPeers` | 32 | 97 |
| `ListInvoices` | 41 | 85 |
| `ListPayments` | 39 | 115 |
| `ListSplices` | 28 | 94 |
| `ListSettlements`, `GetSettlement` | 14 | 56 |
| `GetBalance` | 38 | 118 |
| `GetWallet` | 15 | 29 |
| `GetCluster` | 1 | 9 |
| The status page | 42 | 102 |

A read waits its turn among a shard's payments, and a list waits for the slowest shard. On a hub that is short of CPU, lists take seconds.
There are no figures for a higher rate.

## A busy merchant

With a `risk_sat` of 10,000,000, one such channel carries 1,500 payments of 10,000 sat a second, with a p99 latency of 350 ms and no retries. That is near the bound that BOLT 2's 483 slots set,
so use more channels for more. It was measured on a hub of three processes that shared 6 cores of an AMD EPYC:

    splicelab bench workloads/speed/hot-channel.toml --hub-cores 6
