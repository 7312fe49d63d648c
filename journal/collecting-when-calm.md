# Collecting when it is calm

## The problem

The collector is 2% of a hub's CPU, but it comes at once. At full size each machine collected every 7 s, and [two thirds of the slowest 1%](where-the-time-goes.md) met a collection.
While it marks, the runtime takes a quarter of each thread. A machine with a twentieth to spare falls 0.1 s behind, needs 2 s to catch up, and a payment passes it three times.

A profile of `rush.toml` at full size has about 0.2 s of marking for a collection, and 0.05 s of sweeping.

| Of the marking | |
| --- | --- |
| Waiting for the mark bits at the end of a small object's span | 26% |
| Reading the objects of over 512 bytes, which are mostly channels | 20% |
| Waiting for the record of a span | 15% |
| Assists, which fall on the thread that runs Steps | 12% |
| Goroutines' stacks, and idle workers | Under 1% |

So it is mostly a cache miss for each pointer. A dump of a hub with 15,000 channels, which takes 0.14 s to mark, has 455,000 objects and 2 million pointers that are set.
Channels have 870,000 of those, but three quarters of theirs point into the channel itself, which is in the cache by then. No other kind has over 150,000.

## What we did

`gctuner` now begins collections itself. The heap's goal slides from the usual doubling, when the process uses up to 76% of its threads, to a ceiling at 86%. So the fuller the heap, the less calm a moment need be,
and a rush begins with most of its room. A sleep that overruns counts as being short, since CPU that the host withholds looks idle otherwise.
The runtime's own goal lies beyond the ceiling, as a backstop. That also removes the assists, which the runtime asks for only near its goal.

The ceiling is the least of four times what is live, 1 GiB for each thread, and what the machine can afford. The last is measured again after each 8 MiB allocated, from the host and from every cgroup above the process.
It keeps a reserve, and counts on half of the rest, so that machines which share a host approach the reserve and do not cross it. The five seconds of headroom that a fast allocator already had now come from that budget too. Before, they ignored a cgroup's limit.

## What it gained

| | Before | After |
| --- | --- | --- |
| Collections in the 36 s of a rush, on one machine of one core with 5,750 channels, in two pairs of runs | 6, 5 | 2, 2 |
| Typical payments that met one | 12%, 16% | 2%, 5% |
| Peak memory there | 484, 490 MB | 709, 669 MB |
| Peak memory of three machines on `rush.toml` at full size, with other changes and a higher load | 5.1 GB | 7.0 GB |

Those small runs were overloaded, on a busy host, and their p99s did not differ. **The gain in load has not been measured by itself at full size.** The bound for it is a tenth, with no collections at all.
A program that kept 500 MB and filled its two threads grew to 1,984 MB. When its `/proc/meminfo` was made to show too little available, it was at 581 MB within 2 s, and then only doubled.

## What stands in the way

A machine at full size has about 1.4 GB of room, which lasts 25 s at 11 kB a payment. So a longer rush still has a collection, of 0.25 s of marking in 0.5 s, and only less garbage will put that off further.
On a virtual machine whose host backs memory [at its first use](cheaper-peers.md#steadier-peers), the first rush also pays about 2.7 s of CPU for each new GB, which is more than the collections that it saves. Later ones do not.

## What failed, or was not built

| | |
| --- | --- |
| Marking more thinly | The runtime's quarter is a constant. Other values of `GOMAXPROCS` give a dedicated worker and idle ones, which is more |
| Huge pages for the runtime's own records of spans | Built. They are a few megabytes in all, and marking took 94 to 149 ms before and 116 to 153 after |
| A strain that rises at once and falls slowly | The first version. One full moment in four counted as being short, which would spend a rush's room before the rush. It is now a plain mean over a second |
| Being short only from 80 to 90% | At full size an overloaded hub used 83%, since its host withheld 4% and admission idled it, and it put almost nothing off |
| Lowering the percentage once it is calm | A heap that is past its goal makes every allocation wait for the marking. So the tuner collects first |
| `debug.SetMemoryLimit` as the ceiling | A live heap that outgrew it would be collected without end |
| Judging a process busy by its allocation alone | The model in the tests showed it giving back a stretched heap in the middle of a rush, and it would have lost its huge pages. Its use of CPU now counts too |
