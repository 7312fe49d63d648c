# What the provider's features cost a payment

## The problem

[The history of forwards](support.md) added 14% to a payment's records, and its pairs of runs could not tell whether it cost the hub under 5%. Other features, and [the work on a million channels](loading-beside-the-turns.md),
had landed since 3010a419 without being timed on the main job.

The host had a load average of 60 to 160, and no hardware counters. So the programs of each comparison ran **at the same time on the same cores**, and met the same disturbances. The workload was the flows of `rush.toml` at their peak,
with no settlement or fee spike, at `--scale 0.05 --load 1.2` with three shards and AVX2. Such a small hub spends over half its time on turns and wake-ups, so a share here may be twice as large at full size.
Nothing in this entry was timed at full size.

## What had been added

This is one run of 130 s, with all three programs at once. Every audit was exact.

| For each payment | 3010a419 | c2380fa1, with the small changes below | A trial with eviction after 30 s |
| --- | --- | --- | --- |
| Hub CPU, us | 1,267 | 1,281 | 1,259 |
| Allocations | 77 | 77 | 74 |
| Bytes of records on a replica | 1,082 | 1,210 | 1,209 |
| The history and the channels' totals, in the profile | | 1.0% | 0.7% |
| Loading evicted peers | 1.1% | 2.1% | 1.5% |

The history's share leaves out the replication of its bytes, but the first row includes that. In a run of 35 s, the first two programs took 1,348 and 1,399 us. That overstates the difference, since the older one had hardly begun to evict.

**We suspected the archive, but quicker eviction cost about as much.** The workload's phones stay offline for 80 s on average. So 86% of them are evicted if the shard waits 12 s, and 69% if it waits 30 s.
The shorter wait is there to shorten a new leader's load, which matters only in a large shard. [A trial](later-eviction.patch), which is the last column, applies it only while a shard has over 1,000 channels in memory. A shard of `harbor.toml` has about 600.
**It was not kept.** It gains about 1% in a single run, and lengthens a small shard's failover, which we did not time. It also makes `TestARollingUpgrade` wait 30 of the 60 s that it allows for an eviction.
A wait of two minutes should save another 2%. We did not try it, since it nearly doubles what a failover decodes.

## Small changes

Each is credited by a count, or by its share of the profiles above. None was timed alone in a hub, and a share of 0.1% is only five samples.

| Change | Its own evidence |
| --- | --- |
| A checkpoint sorts its keys by their first 16 bytes, held in one array | In `BenchmarkCheckpoint`, sorting 10,000 keys took 5.2 and 5.7 ms before, and 3.1 and 3.3 after |
| Its batch is made at its final size | 13.4 MB allocated for each checkpoint of that benchmark before, and 11.0 after |
| The archive decodes batches into one reused list | Two allocations fewer for each batch on each replica |
| A shard remembers the stamp of its newest event | From 0.32% to under 0.1%. Part of that was indexing, which the next checkpoint now does instead |
| Secrets are derived with the HMAC that allocates nothing | It made 2% of the allocations of a run with a fee spike, and took 0.08% of the CPU |
| Debug lines are not formatted while they are off | From 0.12% to 0.02% |
| The waker does not ask the kernel about a peer that it has already probed | **No gain shown.** That system call took 0.5% before and after |

## What failed

The figures are microseconds of hub CPU for a payment, in runs of 35 s.

| Try | Without | With | |
| --- | --- | --- | --- |
| Profile-guided compilation, for the third time | 1,241 / 1,656 / 1,452 | 1,261 / 1,658 / 1,457 | Samples outside the curve fell by 2 to 7% against the curve's, but the curve's rose as much |
| Huge pages for the program's code and constants, by `MADV_COLLAPSE` | 1,208 / 1,261 / 1,560 | 1,218 / 1,224 / 1,552 | The kernel mapped 43 MB that way. A program fresh from the linker already had them here |
| Windows of 13 bits in G's table for public scalars: 20 additions for 24 | 1,697 / 1,572 | 1,710 / 1,615 | The additions and their fetches took the same time, probably because 2.6 MB miss the cache more often. Building the table took 21 ms, not 4 |

## Counted and left alone

- **Most rewrites of a channel's slow state are a cut of its allowance,** about one for each channel in a run. Their CBOR is 1% of a short run. A hub that has been up for a while has already made those cuts.
- **A forward that waits for room is offered again, and stored again, whenever its channel is touched.** That took 1.3 to 1.8% of a starved hub in a fee spike, and 0.1 to 0.3% in four other runs.
  Offering less often would let newer forwards take the room first.
- **The history's 128 bytes** are a hash, two channel ids, two amounts, and one row of totals for each channel. Storing a row's times as differences would save 8 of them.

## At full size

`rush.toml --hub-cores 6 --load 0.8` ran three times on each commit, alternately, with AVX2. All six runs passed with exact audits. The cores waited 67 to 219 s for their host.

| | 3010a419 | 704460a3 |
| --- | --- | --- |
| Hub CPU per payment, us | 664 / 648 / 633 | 675 / 648 / 653 |
| Clear p99, ms | 765 / 758 / 739 | 782 / 746 / 738 |
| Record bytes and bytes written per payment, medians | 1,488 and 9.1 kB | 1,633 and 10.2 kB |

So all the features, less the savings made beside them, cost 0 to 3% of the CPU, and 12% more writing.
