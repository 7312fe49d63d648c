# Full disks, and running out of memory

## A full disk

**The problem.** A machine refuses new payments well before its disk is full, but another program can take the rest. The next write then stops it, and it could not start again: pebble writes a manifest, and the log a segment.
With all disks full, nothing watched the chain.

**The ballast.** A hub's machine keeps a file of preallocated blocks, as CockroachDB does, and deletes it at a start that finds too little space.

- *When to delete it.* Not while running: whatever is filling the disk would take that space within moments, and leave none for the restart. CockroachDB leaves it to the operator, but deadlines run while a person is paged.
  Deleting it only after a start has failed was ruled out too. A start can succeed and its first checkpoint fail, which would repeat for ever.
  At first any start on a low disk deleted it, and before it had the directory's lock. So an upgrade with 1 GB free lost a ballast that it could not make again, and a second `spliced run` deleted the running machine's.
  A start now holds the lock, and compares the free space with twice what the files on disk say it may write.
- *How large.* A fixed gigabyte would be wasted on a small hub, and too little for a large one's compaction. It covers the log since the start, up to two segments, and a tenth of the store. It grows in steps of 32 MiB, and never into the space that the machine needs.
- *Its length is zero,* with the blocks past it. So `cp` and `tar` do not carry it, and a copied directory makes its own.

**The ballast gives one start.** If its space is taken too, no start can write. But a [penalty](punishing-without-a-leader.md) needs no write. So a hub that fails to start for want of space, or stops in its first minute, opens its store read-only,
replays its log in memory, reads the chain to the tip and publishes what it can. That also covers a lone hub that an undecodable row stops. It then exits as before. To stay up in that state would hide the failure from a supervisor,
and need a second way to start. The cost is that each try bids only the market's rate, until the last three blocks.

**What went wrong.** The first test published nothing: pebble prints the cause of a fatal error into its text, so `errors.Is` found no `ENOSPC`. The store now keeps the cause.

**Evidence.** `TestAHubWhoseDisksAllFillWatchesTheChainAndResumes` gives each of one and of three machines a tmpfs, kills them, and shrinks each file system to what is used. It needs the right to mount. The hub is small and at rest:
a ballast for a large store, and disks that fill under load, have not been run. `TestOpenBugADiskThatFillsAgainStopsItsMachine` is the expected failure for a second filling.

## Memory

The kernel's kill is a SIGKILL, so it needs no code of its own. It is milder than the lab's `kill`, which also drops writes that are not durable. Two runs on a busy host, with 3,000 channels and the hub on two cores:

| Run | Fault | Payments | Failed | Books |
| --- | --- | --- | --- | --- |
| `peak-loss.toml --scale 0.06 --hub-machines 4 --hub-cores 2 --own-cores=false` | One machine killed at 300 payments a second, with a settlement open. Later another frozen | 45,266 | 0 | Exact |
| Its traffic for 80 s, at `--scale 0.06 --load 4 --hub-cores 2 --force-close 20` | All three killed at 1,200 a second, with two candidates open, and started 3 s later | 95,890 | 0 | Exact |

The first passed. The second failed two limits on latency: the p99 outside the fault's window was 1,031 and 1,397 ms, against 1,000. The hub had waited for a core almost twice as long as it ran. No run was killed by a real memory limit.

A kill does have one hazard that a power cut lacks. It can leave a write in the page cache that was never synced, and the next process reads it and answers for it. `TestAKillForWantOfMemoryAtThePeakLosesNothing` kills machines between the write and the sync,
and cuts the power soon after. It fails if a start does not sync the last frame that it has read.

A kill leaves nothing in the log, and can come between two scrapes. So the machine compares its resident memory with its limit each second, and logs from 80%. A supervisor hides the kill itself from `SplicedMachineDown`, so three restarts in an hour have an alert of their own. The machine does not set Go's soft limit itself. That would trade the kill for a collector that takes
half of the cores, which has not been measured under load.
