# Sieving writes, and fewer system calls on links

## The problem

In the rush at full size, storing and replicating take 82 us of a payment's 397: saving 16, Raft with its index 24, the mesh 16, the log 7, and checkpoints with the archive 19. The aim was half of that.
Two designs were built. **Neither gained what it would cost in code at that load.** Both were timed only by benchmarks, in alternating runs on a busy host, and not at full size.

## Indexing only the writes that survive

Half of a payment's 26 writes are of rows that are deleted within a second, and each costs a cache miss or two in an index of 900,000 keys. [The sieve](sieve.patch) only checks a record as it is applied.
Once a group has 512 KiB waiting, or is read, it indexes them in a small table that stays in the cache, and moves only the survivors to the large one.

`BenchmarkHub` in `internal/cluster/store` is a model of one replica with 48 shards and 48,000 channels. It includes a copy of each record, and squashing.

| For a payment on one replica | Three runs, ns |
| --- | --- |
| Indexed as applied | 3,457, 3,539, 3,417 |
| Sieved | 3,758, 3,654, 3,852 |

**Our wrong guess was that the index waits for memory.** Its reads are already made 32 at a time, and they took only 14% of the benchmark. The sieve halved those.
But it parses each record twice, once to check it and find its forwards and once to index it, and it hashes each survivor twice. A new leader would also have had to index up to 512 KiB a shard first.
The benchmark has no other work to evict its cache, so a real hub may favour the sieve a little more.

## One system call for several TLS records

`crypto/tls` writes each record of 16 KiB by itself, and reads about one at a time. A patch gathered up to eight under it, at both ends. Its writing half is [now in use](recycled-records.md).

| Message | Before | After | Runs of `BenchmarkSend`, CPU of both ends |
| --- | --- | --- | --- |
| 30 kB | 267 us | 268 | Median of 5 |
| 60 kB | 364 | 335 | Median of 5, whose ranges overlap |
| 200 kB | 694 | 633 | Mean of 2 |

By arithmetic, a link at full size carries 16 to 40 kB in a turn, where nothing was gained. The cost is in waking the two ends and in the kernel's copies, and the patch adds a copy at each end. It may pay on a hub that is several times as busy.

## What is left

In a small run of the rush, the digest that finds changes to a channel's slow state was 30% of saving. [Doing without it](a-visit-to-a-channel.md) was rejected as unsafe.
No other part of these rows is large, so a real gain needs fewer writes or fewer turns. Joining an HTLC's two rows, or folding the mail's counters into its letters, changes the stored format, and was not tried.
The index's memory was not changed either.
