# Machines that are alive and unfit

## The problem

A leader does not wait for its own disk, so one whose flushes had stopped went on committing through its followers. At 32 MiB unflushed its
shards stopped. Its heartbeats did not, and nobody took over: a test that hung one machine's flushes got no answer in 90 s. A machine that
cannot see the chain has the same shape. Raft asks only whether a leader is alive.

## How a hang is noticed

| Option | Result |
| --- | --- |
| Stop the heartbeats at 32 MiB | Rejected on paper. At low load that takes hours, and it misses the store |
| Time the log's flushes in the core | Rejected on paper. It misses the store's writes and reads, and a worker that writes nothing never learns |
| Pebble's `WithDiskHealthChecks` | Rejected on reading. It leaves out reads, and never says that an operation has ended |
| Exit after some seconds | Rejected on paper. A stall of storage that all three share would stop all three, and a process in such a call may not exit |
| Time every file operation | Chosen. Two locks and a clock reading for each, and no allocation. A payment shares a flush, which is two operations |

The age of the oldest operation may grow by only 0.4 s between two looks, so a process that was frozen does not blame its disk.

## When leads move

A fixed limit of 3 s is not enough. When all disks take 5 s, each machine crosses it at another moment, and would hand over to one that is about to. So members
tell each other their longest wait of the last 15 to 30 s, and a leader gives way only to one that is over three times faster. In simulated time,
flushes of up to 400 ms on one machine, 5 s on all, 3 to 6 s mixed, and for ever on all moved no lead in 30 s. One write to a hung disk moved its leads within 4 s.

**A wrong guess.** The first version let a blind leader hand over to any member that was not yet unfit. With two blind machines and a third whose
disk had hung for 2 s, the two gave it their groups, and got them back a second later: 10 handovers where 2 were needed. A member whose disk is
much slower than the leader's is now passed over.

Two kinds of patience are needed against flapping, and at first they were one. A long probation after each spell is right for the balancer, which loses
nothing by waiting. It is wrong for a blind leader, which should go to a machine that can see even if that one was blind a minute ago. So a
leader wants 3 s of fitness in its heir, and the balancer 5 s to 5 minutes.

A member's condition travels as a report that nobody asked for. A release from before ignores those, where it would log a packet of a new kind as an error.

## A hung read

A read blocks the worker itself, which can then hand nothing over. Three things kept such a shard in place. The machine excused the busy worker
for 10 s. Its status, and with it the gossip, waited for the worker. And its sockets went on answering the peers' pings. Now the excuses end when the disk
counts as hung, the status uses that worker's last answer, and its peers are sent away.

## Left open

A disk that is slow and not hung has since got [its own rule](slow-machines.md).

An idle machine writes nothing, so it learns of a hang at its next write. That write is answered through the other two. Heirs are drawn at random: in
`gray.toml` 17 leads left a hung disk in the same second, and the balancer then moved three of them again.
