# No blocking call on a payment's way

## The problem

In the rush, the log, Go's scheduler and its monitor thread took 16% of 0.3.0's hub. A goroutine in `fdatasync` keeps one of the machine's two threads from running Go code until
the monitor takes it back. And any ordinary system call wakes a sleeping monitor, which then polls every 20 us.

A prototype with asynchronous writes had gained 10 to 19%, and had three faults. It went round the lab's disk and the watch for hung disks, it took a closed event descriptor
for success, and without `O_DIRECT` it blocked the whole process.

## The design

A flush is one Linux AIO write with `RWF_DSYNC` and `RWF_NOWAIT`. Its completion signals an eventfd, which the mesh's poller watches, so a busy machine notices it between curve passes.

| Question | Choice | Instead of |
| --- | --- | --- |
| Where does it go? | In the lowest `vfs.File`. The log still calls `WriteAt` and `SyncData`, and the second has nothing left to do | A new method on every wrapper. A wrapper that lacked it would be bypassed unnoticed |
| Which interface? | AIO | io_uring, which common container profiles forbid. A thread outside Go would work on any file, but adds three switches to a flush. Neither was built |
| What is success? | The request's own completion, for its whole length. Any refusal takes the ordinary write and sync | |
| What if there is no old segment to write over? | Write up to 1 MiB of zeros ahead | Appending, which `RWF_NOWAIT` refuses |

**The prototype hid that last question.** It ran with small segments that were overwritten from the start. As shipped, a machine appends two segments of up to 256 MiB after every start,
so it would have gained nothing just after a restart, when it is busiest. The zeros double the log's writes for those two segments.

Accepting, closing, `TCP_INFO` and the write to shared memory after each flush cannot block, and are now raw calls.

## What we got wrong

**`io_submit` was a raw call at first.** `RWF_NOWAIT` does not cover a frozen file system, nor always the journal entry for a file's time. A thread that blocked there would stop the process at its next
collection, so the machine could not report its hung disk. We reasoned that and did not reproduce it. The table shows no clear cost of the ordinary call, so that is what ships.

**Each 256 KiB piece of a long frame was a durable write of its own.** That ended group commit just when a slow disk needs it. The lab's disk delays only `SyncData`, so it could not show this.
A test on a block device with a 300 ms flush did: 6,000 invoices took 33.4 s and 106 flushes, against 12.6 s and 40 with 0.3.0. A frame of several pieces now takes the ordinary path.

## What it gains by itself

These are 22 s of the rush at `--scale 0.1 --load 1.1 --hub-cores 3`, with 48 shards and IFMA, in turn on a busy host. All six missed the p99, with the peers on two cores.

| | Hub CPU per payment, us |
| --- | --- |
| Before | 1,788 and 1,947 |
| With a raw `io_submit` | 1,676 and 1,621 |
| **With an ordinary one** | 1,720 and 1,610 |

That is 4% in one pair and 17% in the other. [Costs below the shard](below-the-shard.md) has it together with the other changes.
