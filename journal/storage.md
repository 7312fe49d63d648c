# Storage: one log, a table in memory, and pebble behind it

Figures are from a shared 32-core AMD EPYC virtual machine with other work running (load 5 to 17).
Three "machines" are three Hosts in one process on one disk, and CPU time counts all three.

## The problem

A payment crosses the gate about twelve times, and each crossing waits for a flush. A disk may take
40 ms for one, with 5,000 writes queued. Nearly all that a payment writes is deleted within a second.
So the cost to remove is per flush and per record, and not per byte.

## One log for all groups

Whatever is appended during a flush leaves in the next, as one frame, with one write and one
`fdatasync`. 5,000 waiting writes take one flush, and no timer delays an idle log.

One frame per flush also settles what a bad checksum means. Only the last frame can be torn, so a
bad frame with a good one after it is corruption, and the machine refuses to start. Damage to the
very last frame before a crash still looks like a torn write. A cluster's restart rule repairs
that; a single machine is left with a slightly old disk. A clean close ends with an empty frame, so
that the doubt arises only after a crash.

pebble's `vfs.FS`, which lets tests slow the disk and cut its power, has no truncate. So a torn tail
stays in its file, and the next segment's header says where the good part ends.

| 700 bytes and `fdatasync`, median of 2,000, two runs | |
| --- | --- |
| Appending | 220 and 251 us |
| Overwriting a file that was written before | 183 and 198 us |

Recycling segments would save about 45 us a flush here. It was left out: with appends only, no old
frame can ever lie behind the end of the log.

## State

Applied writes go to a hash map. When a segment fills, the maps go into pebble, whose own log is
off, and the closed segments are deleted. A deleted key is first looked up in pebble, so a key that
came and went leaves no tombstone: 1,000 of them leave one entry, the checkpoint's mark. The map
sorts its keys only when somebody scans. A B-tree, and writing straight to pebble, were not built
or measured.

The mark holds the term and the unapplied end of the group's log as well. No group can then pin a
segment, however idle it is. Replaying a segment over a newer checkpoint is awkward, because Raft
may have cut the log in between. So each group numbers its records, and replay skips those that the
mark covers. A gap in the numbers exposes a lost `state` folder for free.

| History written, one machine | Log left | Open and first answer |
| --- | --- | --- |
| 14 MB | 13 MB | 24 ms |
| 100 MB | 18 MB | 21 ms |
| 1,000 MB | 11 MB | 13 ms |

pebble retries a full disk without end, and expects its fatal-error hook never to return. Both hooks
now record the error and park their goroutine, and the Host stops with that error. A failed read
cannot be handed to a state machine, so it marks the store as broken, and the core checks that
before it proposes or releases anything.

## What a record costs

`go test -run - -bench Record ./internal/replica`: 600 bytes, one record under way in each group.
One run, with the CPU profiler on, before the gathering described below (which this load never
triggers).

| Machines | Groups | p50 | CPU per record | Allocations |
| --- | --- | --- | --- | --- |
| 1 | 1 | 0.27 ms | 210 us | 38 |
| 1 | 512 | 3.0 ms | 21 us | 33 |
| 3 | 1 | 0.79 ms | 1,381 us | 271 |
| 3 | 32 | 1.5 ms | 321 us | 259 |
| 3 | 512 | 5.8 ms | 162 us | 254 |

A group with one replica skips Raft: it appends, applies, and opens the gate at the flush. It has no
ticks, and its fences cost nothing since nobody can depose it. 10,000 such groups take 1.6 kB each,
and a process with two of them idles at 24 MB, of which 17 MB is the mapped program.

The guess was that a shared flush and a shared socket would make replicated records cheap. They do
not. With 512 groups sharing everything, a record still costs over 100 us, and the profile is flat:
allocation 20%, system calls 15%, Raft's `Step` 13% and `Ready` 9%, the collector 11%. (The shares
overlap.) No one fix was in it, so the lever is fewer records.

## Gathering

While a group has a record under way, its next Step waits for the commit, or for a limit.
`-bench Stream -cpu 12 -benchtime 80000x` offers 40,000 events a second. Each cell has CPU per event
and p50, as the mean of two runs.

| Groups | No wait | Up to 1 ms | Up to 4 ms |
| --- | --- | --- | --- |
| 3 | 195 us, 1.4 ms | 87 us, 1.7 ms | 90 us, 1.6 ms |
| 6 | 216 us, 1.5 ms | 104 us, 1.7 ms | 100 us, 1.8 ms |
| 12 | 216 us, 1.4 ms | 128 us, 1.9 ms | 118 us, 2.2 ms |
| 48 | 222 us, 1.7 ms | 220 us, 1.7 ms | 165 us, 2.5 ms |

1 ms takes most of the gain, and an idle group never waits. Waiting for the commit with no limit was
rejected unmeasured: on a 40 ms disk it would add a flush to every crossing. The table also shows
that shards are not free. At this rate 48 cost twice what 6 do.

Three smaller choices shorten a crossing. A follower's acknowledgement is encoded ahead and sent by
the goroutine that flushed. A leader applies what both followers have flushed without waiting for
its own disk. Raft's empty appends, which only announce a commit, are not sent.

## Not done

Nothing slows writers down if checkpoints fall behind: the log and the map just grow. One Step's
record must fit in a mesh message, 128 MiB.

The table, and the refusal to recycle segments, have since been replaced: see [copies.md](copies.md) and [overwriting-the-log.md](overwriting-the-log.md).

## After the speed round

Several things above no longer hold. Shares are of the hub's CPU, on a busy host.

| Change | Why | Result |
| --- | --- | --- |
| Records of payments are laid out by hand, with one method for both directions (014ce6b) | CBOR's reflection on about 20 records a payment | Not measured alone |
| A write may say that its key is new (014ce6b) | Looking up each deleted key in pebble was 4% | Gone from the profile |
| One key for a Step's letters to a group, and the onion inside its HTLC. A leader indexes its unapplied writes only when it reads (8da3ce9) | About 22 writes a payment, each through four hash maps: 17% | `saturate.toml`, scale 0.01: 312 to 257 us, with other changes |
| Followers gathered 2 MB of records and applied them together (8da3ce9, removed in bc621d7) | To find the map in the cache | 9% to 3-5% on 500 channels, but 7% on 50,000, and stalls |
| A hash table without pointers, whose entries are appended (bc621d7) | The map took three allocations a key, and was 28% of the live objects | Collector 12% to 5%, allocation 9% to 6%. Applying stayed at 7%: it is cache misses |
| Segments of 256 MiB, and no compression (17fad2f) | Each compaction rewrites every channel's cold record | `harbor.toml`: 14.4 kB a payment at `load` 1 before, 10.2 to 12.5 kB at `load` 2 after |
| Checkpoints are staggered | All three machines log the same bytes, so they checkpointed together. p50 rose from 410 to 600 ms for two seconds in every ten | Not measured alone |
| Huge pages for the heap | The profile is full of cache misses, in a virtual machine | 706 against 686 us, within the noise. Not kept |

Gathering for 1 ms gave way to the rests in [when-to-sign.md](when-to-sign.md).

## A second pass

| Change | Why | Result |
| --- | --- | --- |
| Writes go to the table 32 at a time, after two loops that only read what they will touch (e0f5577) | A write took about 750 ns, nearly all of it two cache misses in a row. Go has no prefetch, but loads that no branch waits for overlap | Applying went from 9.2% of the hub to 5.1%, and 4.9% at full size |
| Our own per-commitment points are derived after a load, and the txids beside the signatures are stored apart (e0f5577) | They were rewritten with every commitment | With the next row, `harbor.toml` went from 4.2 to 3.8 kB a replica |
| The cold record leaves out empty fields (b0bcd98) | It was mostly names and zeros | 1,861 to 1,124 bytes, and 3,197 to 2,119 with two candidates |
| A checkpoint at least every two minutes (70be6a5) | An idle hub kept the last burst for ever: 315 MB of tables, and 224 MB of batches that pebble had not let go of | The live heap of 50,000 idle channels went from 895 MB to 360 |

Small batches would also have freed pebble's memory, and were rejected. A crash between two of them leaves keys that the replay believes to be new,
so that their deletion would leave no tombstone.
