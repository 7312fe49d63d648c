# Loading a shard beside the turns

## The problem

[A million channels on five machines](five-machines.md) failed over in 2.6 s, and had a clear p99 of 1.67 s. In that run's timeline, most of the worst seconds outside the power cut had a handover in them.
About a third of all payments were then slow, which is the share that passes through one *machine*. One shard carries only 4%.

The profile gave about 0.3 s of CPU for loading a shard, and the code showed how that spread. A worker waited for all its running Steps in five cases: when one had lasted two ticks, before it
counted a vote, at each round of the machines' reports, for each wish or cancelled call, and whenever a turn was a single share. So a load stopped the Raft of every group on its worker. The elections
of a failover waited behind each other's loads, and a lead that came home stalled all the shards that were already there.

## What changed

| Change | Its own evidence |
| --- | --- |
| A load has its own thread, and the worker goes on beside any Step for up to 1 s | In the pair below, stalls fell from 226 ms to none at the failover, with equal loads of 226 and 217 ms. The four elections took 246 ms from first to last before, and 64 ms after |
| The control group's Steps have their own thread | Not measured. They took 4.8 s in the run of a million, half of it to advance settlements |
| Peers are evicted after 12 s, not 30 | By the workload's rates, a shard has about 1,500 channels to decode, not 2,400. The three loads of the handovers took 569 ms, not 773, but that includes the next row. Those of the failover gained nothing. Loading evicted peers rose from 7.0 to 8.1 s of the hub's 210 |
| A busy shard stores its block cursor with its next record | A count: its next leader replays no block, where it replayed up to 16. On mainnet each of those would be a download |
| Newly active channels are merged into the list, which an idle one's eviction leaves alone | That sort took 4.0 s of 559 in the run of a million. The shard's services fell from 3.6 to 2.9 s in the pair |

This is one pair of runs on a quiet host with the AVX2 curve, so it gives no ratio. It had five machines of three cores, 15 shards, `--scale 0.2`, and the schedule cut to 90 s. Both passed, with exact audits.

| | Before | After |
| --- | --- | --- |
| Failover | 752 ms | 577 ms |
| Payments over 1 s, of 284,210 | 442 | 208 |
| The returned machine's stalls, in its three handovers | 628 ms | 0 |
| Clear p99 | 703 ms | 684 ms |
| Payments over 5 s, and the slowest | 2, and 11 s | 5, and **20 s** |

The payments over 5 s all fell in the fault's window, so we first suspected the failover. A third run with `--history` had three such payments, the slowest of 14 s.
All came from one phone, whose own node refused them as `busy`. Those refusals began when fees reached 25 sat/vB, 8 s before the kill, and a second kill at a lower feerate had no such payment.
That phone was paying many sleeping payees at once, which fits the [limit on small payments in flight](../docs/exposure.md). With no fault, such a channel took seven waiting payments
of 13,000 sat at 25 sat/vB and then answered `busy`, while at 5 sat/vB it took all fourteen.

**The tail of the large run did not appear at this size,** even before the changes. They remove its bursts at handovers, but the 5% of slow payments during its peak are not explained.
The lab now reports each machine's figures for each second, and what the slow payments had in common.

## Should the heir load first?

No. A handover's load now takes about 0.2 s and holds up only its own shard. The three handovers made 2 payments slow. A loaded copy cannot follow the leader's records, so the heir would have to
find and decode again whatever had changed.

## Wrong guesses

- **Blocks were not 8.5% of the CPU.** That was `Reader.Deliver`, through which every event passes, so it counted the loading of peers again. Blocks took 0.6%.
- **A hot merchant** would have explained slow seconds of about 8% of the payments, but the workload caps each channel at 50 a second. That is also the share of one of the lab's 24 peer processes.
- **The burst at 210 s was probably the lab's.** When the settlements were mined in the pair, the peers' workers stalled for 1.7 and 2.4 s in all, and the hub's not at all.
- **Storing the cursor at every block** was built first. It broke the rule that quiet blocks write next to nothing.
- **Six cores of a busy host** gave clear p99s of 1.9 and 8.4 s for the same code. The hub waited two to three times as long as it ran.

## The heap

The 2,379 bytes a channel had three parts that do not belong to an offline channel: channels that were not yet evicted, records that no checkpoint had saved yet, and 700 bytes of combs.
The lab now waits for eviction and a checkpoint, and reports the combs apart. Its first version did not wait for the checkpoint's end, and read 3,919 bytes in the pair.

In that run's heap profile, the index of evicted channels took about 30 MB, or 150 bytes a channel. Buffers that do not grow with the channels took about 35 MB on each machine: the links' queues,
the list of redirected peers, the log's frames and the block decoder's. The lab still counts those, so we expect about 400 bytes with a million channels on five machines.

## The lab's set-up

Drawing the schedule took 102 s of CPU on a busy host, and each host draws it up to twice more. Nearly every draw of a payer is an offline phone, which cost two searches of large arrays.
A bitmap now rejects those first, and the same schedule takes 33 s. Opening the channels and their return are no faster.
