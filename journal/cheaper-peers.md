# Making the lab's peers cheaper

## The problem

In `rush.toml` at full size the peers cost 1,461 us a payment, so at twice the load they seemed to need all of their 26 cores. Their delays would then be taken for the hub's.
Their profile is flat: the curve 17%, the log's three syncs 8%, the scheduler 6%, the simulated network 6%, blocks and the collector 5% each, and the links' timers 2%.

All runs here are single ones on four cores of a busy host, with as many peers for each core as at full size. The same program varies by a fifth.

## What each change gained

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A phone remembers that it has no shelved payouts, and does not search its store at each block | Share at full size | 1.3% | |
| A shared log gives no receipts, so a flush is one sync | The log's share | 11% | 5 to 7% |
| Payments and invoices reuse goroutines | Growing stacks | 2.1% | 0.9 to 2% |
| [Fewer pings](transport-floor.md#pings) | Pings a payment | 0.58 | 0.32 |
| Each block reaches a process's peers over a second | Not measured alone | | |

A receipt is read only when a directory is opened again, and the peers' never is. Every record is still synced before its effects leave. Lone peers keep their receipts.

**We had guessed that the peers' cost would hold as the load rose. It does not.** Much of it is turns and half-empty vector lanes, which fill. With one core for 1,850 peers at `load` 2.4 on AVX2, which stands for 20,000 payments a second on 26 cores,
they cost 814 us before these changes and 720 after, and their gate took 7.4 and 3.8 ms. The second run also had a newer hub.

## The crowd at the end of a run

When the arrivals end, 30,000 phones connect, and a fifth to two thirds of the last second's payments are late. We suspected the hub's door. In `rush.toml` cut to 16 s at `--scale 0.14 --load 2.2`, on a hub of one machine and one core,
the hub's gate rose from 11 to 16 ms in that second, and the peers' from 5 to 63. Four thousand calls of `Connect`, and their dials, queue ahead of the payments of the other phones in the process.

| | Late, of 2,583 | Added p99, ms | Peers' gate, ms | The last dial, s |
| --- | --- | --- | --- | --- |
| As it is | 68 | 819 | 63 | 0.6 |
| The peers run 32 calls of `Connect` at once | 0 | 487 | 12 | 1.0 |
| 96 at once | 4 | 546 | 16 | 0.9 |
| The hub's handshakes speed up only while a fifth of its CPU is idle | 28 | 742 | 52 | 0.5 |
| That, and 32 at once | 0 | 380 | 7 | 0.9 |

`payments-before-the-crowd.patch` is the peers' limit. The crowd then gets the CPU that the payments leave, so it reaches the hub up to 0.3 s later, and that makes the benchmark a little easier.

`handshakes-by-cpu.patch` is the hub's rule, and it failed. After a power cut of a hub with 7,000 peers, convergence took 13.4 s and not 6.7. The CPU is then full of payments that fail until their peers are in.

## What else failed, or was not built

| | |
| --- | --- |
| One worker with several threads for all of a process's peers | Built. About a tenth less CPU, by fuller turns, but their gate rose from 1.9 to 3.4 ms, and a payment passes it five times |
| One stored copy for a mined settlement and a coin's parent | With 1,400 members on three cores, the mining stalled the workers for 4.3 s in all, with these changes and without. The parent was a sixth of the two copies' CPU. The rest is the mined copy with its witnesses, which keeps a member's coins from being spent twice after a deep reorg. So **such a run still measures the peers**, and its summary says so |
| Shorter pauses of the pollers while CPU is idle, in the hub and the peers (`poller-slack.patch`) | Built. At 500 to 660 payments a second the median moved by less than the noise: from 4 ms less to 18 ms more for the hub in five pairs, and 1 to 26 ms less for both in three |

## Steadier peers

At full size and `load` 1.7, on a new Zen 3 host, the peers' workers stalled for 171 s in all and the hub fell off its cliff. `bench --phases` showed where. The local runs below have one process of 6,860 peers,
as at full size, and a hub with little to do, all on four cores of a busy host.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The lab touches the host's memory before the run | CPU to touch 1 GB of a virtual machine | 2.7 s, the first time | 0.045 s |
| Queues of onion messages grow as they fill | A process's live heap | 2.55 GB | 0.84 GB |
| Their servers start when they are needed | Stacks that a collection reads | 52 MB | 22 MB |
| A leaving phone lists only its live channels | Share at full size | 1.2% | Not measured |
| Peers are dealt by their traffic | The busiest of 21 workers' payments, over the mean | 1.20 | 1.02 |
| Rows stay in memory | Typical payments that met a checkpoint of the peers | 32 to 47% | 0 |
| `--profile` collects 2 s after the end | The last second's added p99 | 1.8 to 2.8 s | 0.8, 1.4 s |
| No collections in the schedule's peak | The added p99 | 1.38 s | 0.70 s |

**Much of the CPU that hosts seemed to withhold was probably our own first use of their memory.** In that run 11 cores were withheld at a low load, while the heaps grew, and 1 to 3 later at a higher one.
In each of three earlier series, the first run had far more withheld than the last. We measured the cost of a first touch on another virtual machine, where it showed as the guest's own time.

A collection of one process takes 1 to 1.5 s of marking for 6.7 million objects, and slows its workers by their write barriers too. In five local runs it added 1.4 to 2.3 s to the slowest payments of its seconds.
A process now collects before time 0, and then not from 5 s before the peak until 10 to 20 s after it. Off peak each has its own random goal, and takes one more thread for the marking.
That thread showed no gain on four cores, where none is spare. It and the random goals rest on reasoning alone.

**None of this cut the peers' CPU measurably:** 926 and 965 us a payment before, and 925 and 935 after. Their profile is still flat. A payment takes about ten Steps in nodes whose memory is cold, and the lab's own code is about 6%.
In a run with a fault every connection is tapped, which took 1,032 us against 913.
Two bursts remain, because spreading them would change when the peers send: the crowd at the end, and each block, which reaches all of them in one second of three.
