# Writing the log over an old one

## The problem

With the copies gone ([copies.md](copies.md)), the log's write and sync were the largest cost of storage: 6 to 12% of the hub's CPU in the rush. It is a cost
for each flush, and hardly for each byte. A file that grows needs new pages, new blocks, and a commit of the file system's journal.

[storage.md](storage.md) had put the gain of overwriting at 45 us a flush, and left it out. That was latency, for 700 bytes, on another host.

## Options

An idle 8-core virtual machine with ext4; 600 flushes, two runs. CPU and median latency, in us.

| One flush | 14 kB: CPU | Latency | 60 kB: CPU | Latency |
| --- | --- | --- | --- | --- |
| Append and `fdatasync` | 296, 298 | 494, 450 | 338, 396 | 524, 599 |
| Append, direct | 165, 215 | 268, 264 | 245, 305 | 367, 438 |
| Overwrite | 109, 105 | 171, 170 | 160, 149 | 216, 230 |
| **Overwrite, direct, and `fdatasync`** | 75, 99 | 149, 151 | 108, 125 | 190, 192 |
| Overwrite, direct, with `O_DSYNC` | 87, 86 | 163, 149 | 128, 140 | 212, 200 |

`O_DSYNC` saves a call and no time. Keeping `fdatasync` keeps one rule for durability, which the lab's disk and the watch for hung disks already know.
`O_DIRECT` alone promises nothing, so a file system that refuses it, or wants larger blocks, just gets buffered writes.

| Where the old file comes from | |
| --- | --- |
| Write zeros ahead | Doubles the bytes written. Not built |
| A fixed ring | The log would have to stop when a checkpoint is late. Not built |
| **A segment that has been dropped** | No further writes. Without a spare the log appends, as it does for the first two segments after a start |

## What recovery needs

- **Old frames must not pass for new.** A frame's checksum already had its segment's number and its offset. That is enough against accidents, but not against a
  peer: an onion or a backup is bytes of its choosing in an old record, and it can guess where the log will end. So each recycled segment has 64 random bits
  in its header, and in every frame's checksums. They also keep a block of zeros from being an empty frame, which it would be at one offset in 2^32.
- **A torn write must not touch a flushed frame.** Each frame begins a block of 4 kB. An append rewrote the last page of the frame before, so this writes no more.
- **A segment must never have another's header.** The header is written and flushed under the spare's name, and then the file is renamed. A start deletes any spare.
- **Corruption must still differ from a torn write.** A whole frame after a bad one still means corruption. The search now covers the file's old tail, up to a segment.
- **Old logs must open.** A recycled segment has a magic of its own, and all others are byte for byte as they were.

A node of one machine does not recycle. It has nobody to catch up from, and a phone should not keep two segments for good.

## The lab's disk

Its images were a hard link and a length, because files only grew. A file that an image shares is now replaced instead of overwritten. A power cut leaves a recycled
file its old size, with every other sector of the write in flight, and then the file's own beginning as rubbish. It does not bring back the true old bytes;
`TestATornOverwriteIsCut` does, in memory.

## What it gains by itself

| `go test ./internal/wal -bench Flush`, two runs | Appending | Recycled |
| --- | --- | --- |
| 1 kB: CPU, us | 207, 223 | 91, 79 |
| 14 kB | 305, 322 | 87, 66 |
| 60 kB | 353, 372 | 113, 110 |
| 14 kB: time, us | 546, 576 | 185, 169 |

In the hub the gain is smaller. These are 22 s of the rush at `--scale 0.15 --load 1.5 --hub-cores 3 --hub-shards 3`, in turn, on one host of 8 cores. Both sides
have segments of 24 MiB, since so short a run would never reach its third.

| | Appending | Recycled |
| --- | --- | --- |
| The log's share of the hub's CPU | 11.6, 11.1, 12.8% | 7.3, 8.2, 8.1% |
| The hub, us a payment | 1,064, 1,083, 1,048 | 956, 1,009, 1,086 |
| p99, ms | 1,097, 1,065, 1,097 | 938, 1,007, 1,058 |

So about 4% of the hub. The whole runs agree on average, but not one by one. What is left is nearly all inside the two system calls, so the next lever is fewer flushes.

`blackouts.toml`, `survivors.toml` and `machines.toml` pass in builds with segments of 192 kB or 1 MiB. As shipped they are too short to recycle one.

## Faults that the tests found

`TestAllMachinesLosePowerOnRecycledLogs` hung at first. A new data directory's parent was flushed, but not the folders that had been made above it, and the
test's disk loses each unflushed name by chance. The machines came back empty, and rightly waited. `Claim` now flushes every folder that it makes.

`TestAHungDiskCostsItsMachineItsLeads` failed, since the log went on using the handle that it had opened as the spare, and the test hangs files by their names.
An error would have named the wrong file too. The segment is now opened again after its renaming.

`TestNoLossOfFilesIsTakenForNoData` failed once on a busy host, on a log that is not recycled. A segment that was cut short was refused only after pebble had been opened
for writing, and had deleted a table that a checkpoint had not finished. Segments' lengths are now checked before that.
