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

## What failed, or was not built

| | |
| --- | --- |
| Marking more thinly | The runtime's quarter is a constant. Other values of `GOMAXPROCS` give a dedicated worker and idle ones, which is more |
| Huge pages for the runtime's own records of spans | Built. They are a few megabytes in all, and marking took 94 to 149 ms before and 116 to 153 after |
| A strain that rises at once and falls slowly | The first version. One full moment in four counted as being short, which would spend a rush's room before the rush. It is now a plain mean over a second |
| Lowering the percentage once it is calm | A heap that is past its goal makes every allocation wait for the marking. So the tuner collects first |
| `debug.SetMemoryLimit` as the ceiling | A live heap that outgrew it would be collected without end |
| Judging a process busy by its allocation alone | The model in the tests showed it giving back a stretched heap in the middle of a rush, and it would have lost its huge pages. Its use of CPU now counts too |
