# A crowd that reconnects

## The problem

At the end of `rush.toml` about 30,000 offline phones connect at once. At full size the drain took 23 s where 5e3de31 had taken 7, and the payments then in flight were
[nearly all of the late ones](fee-storm.md). A restart or a failover brings the same crowd.

We cut the rush to 12 s, with its fee spike and without its splices. From the end of the run we sampled, in every process, the wait in the run queue, at the gate and in the
shards' intake, and counted handshakes and pings. All runs shared their cores with other work, so trust the counts more than the times. **None was at full size.**

## What we found

| Cause | Evidence | Change |
| --- | --- | --- |
| 512 new links were admitted at a time, and each place expired after 0.5 s. So a hub that was behind still took 1,000 links a second | Shards waited up to 2 s for a step, and messages 4 s to be read | 32 places for each thread, which expire after 2 s |
| Handshakes ran at full speed while their links only queued | The shards' waits peaked during the handshakes, and fell when they ended | While the queue is long, two handshakes begin for each link that leaves it |
| A phone asked another machine after 1 s, and hung up after 3 s | 2 to 2.5 handshakes for each phone, in 5e3de31 too | A first dial of a cluster waits up to 10 s. Only a phone with a payment or a splice asks elsewhere after 1 s |
| The hub timed, with pings, each link whose handshake had been slow. In a crowd that is every link | Over ten times the pings of 5e3de31 | A hub does not time the links of its settlement members until it needs to |
| After a fee spike each returning channel needs an `update_fee` round. A timer sent it 1.5 s later, outside any pacing | A second wave of work, and thousands of channels due at the first survey | A channel under the market is repriced as soon as it is re-established |

## The gain

The p99 is of the clear payments that were scheduled in the last second. The hub's three machines share its cores. Each number is one run.

| | Before | After |
| --- | --- | --- |
| **6,100 phones return, on one core** (`--scale 0.2 --load 0.25`) | | |
| Handshakes | 12,126, 12,966 | 6,110, 6,608 |
| Pings from the hub | 9,854, 11,701 | 39, 933 |
| p99, s | 7.5, 8.8 | 2.4, 3.8 |
| Until the last payment ended, s | 7.7, 9.1 | 4.8, 6.3 |
| Drain, with the lab's gain below, s | 10.1, 11.7 | 6.0, 8.3 |
| **9,000 phones, on two cores** (`--scale 0.3 --load 0.4`) | | |
| Handshakes | 12,284, 13,413 | 8,762 |
| p99, s | 3.9, 4.6 | 2.3 |
| Until the last payment ended, s | 4.2, 4.8 | 5.3 |
| Drain, s | 5.9, 7.2 | 5.8 |

In the last run on two cores, one machine served almost no peers, and we did not find out why. The hub's CPU per payment, as the lab reports it, did not change.

Pacing has a price. After a power cut of a hub with 7,300 connected peers, convergence took 5.4 s instead of 4.7. In return 1,819 payments took over 1 s instead of 2,610, and
none was refused as `busy` where there had been 1,773 refusals. That is one pair of runs.

## The lab's part

Each survey of the drain sent both ends of every channel to the lead. The processes now send only those that are not idle, by the same test. With 12,500 channels a survey
fell from about 1.3 s to between 0.4 and 0.65 s. A drain has two or three. That gain is not the product's.

The phones of one process also share their workers. When the hub had a core for each machine, its queues stayed under 0.1 s while those of the peers reached 1 s, and the p99 was
2.2 to 2.9 s both before and after. So a part of the late payments at full size is probably the lab's own. That is still so.

## What failed, or was not built

- **Places that expire after 0.2 s,** to keep a floor under the rate of admissions, undid the pacing: the p99 on one core was 7.0 s. With 64 places, 0.5 s and unpaced handshakes it was 5.1 s.
- **A higher priority for the lab's last payers and payees** in their shared run queue gave a p99 of 3.0 and 4.4 s, against 2.4 without it. Their effects still waited up to 0.6 s and 1.5 s at the gate,
  on a host that was busy. It was not committed.
- **Connecting the lab's phones a few at a time** would have spread the crowd, and so made the benchmark easier.
- **A fixed limit on the rate of handshakes** would bound the first thousand, which begin before any link has queued. No one rate suits both fast and slow cores, so the rate [now adapts](#slow-start-and-spread-dials).

**The regression itself did not show at this size.** In the run on one core, 5e3de31 made 13,089 handshakes and 523 pings, and its last payment ended only after 29 s.
The pings and the fee rounds are work that it did not do, so they are the likely difference at full size, but that is not proved. We did not explain the peers' extra fifth of CPU, or
look at the drain with a million channels.

## Slow start and spread dials

Handshakes now begin at 400 a second for each core, and speed up while the shards answer new links promptly. With that in front, the places for new links went back up to 64 for each thread.
A machine also tells its peers how long its heirs would need for them all, and those with no payment spread their dials over that time. Before, any phone that had paid in the last 10 s dialled at once.

One of three machines was killed, with 12,300 peers connected, 900 payments a second and one core each, on a busy host. This is one pair of runs, and the changes were not run apart.

| | Before | After |
| --- | --- | --- |
| Payments over 1 s in the fault window | 2,114 | 1,248 |
| Paid in the leanest second | 116 | 471 |
| Median and p99 of the payments that the kill hit, ms | 2,312 and 3,003 | 1,056 and 2,616 |
| Until the last idle phone was back | 3 s | 11 s |

At the end of `rush.toml --load 0.9`, cut to 12 s, 29,000 phones connected within 3 s and 17 payments took over 1 s. That run had no control, and a lower rate than the whole rush.
Our first version let callers that had hung up use their turns, which can keep a line longer than the dial's timeout for ever. They are now dropped first.

## A burst after a takeover

Slow start had a cost that those runs missed. After a failure the survivors are busy, so the rate never grew, and phones that come and go already used half of it. The peers with a payment waiting
queued for the rest. Idle peers spread their dials by themselves, so those who dial at once are the ones to serve. For 3 s after it takes over a shard, a machine now lets 800 more handshakes for each core begin at once.

This is one pair of runs of `peak-loss.toml` cut to 44 s, with 50,000 channels and 3,500 payments a second on four machines of one core, on a quiet host. The trial simply raised the burst from 64 to 800.

| p99, ms | Before | After |
| --- | --- | --- |
| Payments that the kill hit | 3,689 | 2,303 |
| Other payments just after the kill | 2,880 | 1,839 |
| Payments that the freeze hit | 2,452 | 1,959 |

We did not keep the larger burst at all times. Any other crowd is mostly idle phones, and their handshakes would hold up payments.
