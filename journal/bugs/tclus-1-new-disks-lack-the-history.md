# tclus-1: replacing every disk in turn erases the history of forwards

**Fixed.** A tester replaced three disks one after another, as the manual says, over slow links. `cluster status --wait` returned before each new disk had copied the old forwards, so the third wipe took the last copy. No money was lost. The bug is older than 0.6.0, and its own test hid it, by waiting for the files.

`GetCluster` now asks every archive what it covers, and is unsettled while a machine lacks a span of its shards that another has (`node/archivegaps.go`). The test now waits only as the manual says. That alone still passed without the fix, since joining took longer than its small copy, so it also empties only the archives.

A flag in each machine's report would need no call, but needs a new field, and is wrong between a machine's gaining a replica and its next look. Only the gaps before a machine's newest span count, since a follower under load always lacks the newest batch.

A second reader found that the test could still pass without the fix. It now also hides the other machines' files, so that the copy cannot finish first ([the reading](../test-changes.md#the-last-changed-tests-before-060)).

## trecord-1: any error passed for "no history"

A machine with `history.keep_days = 0` hung up on the question, so the check excused every machine whose connection failed. A tester reset one connection, and `--wait` returned with none of 835,098 bytes copied, on 3 disks of 3. The wait for a drained machine had the same hole, after ten tries.

Such a machine now answers that it keeps no history, and nothing else excuses one.

A second tester found two faults in that fix. A machine of 0.5.0 cannot give that answer, so one with no history stopped a rolling upgrade (tlast-2). Its hang-up is now taken for the answer, as before.
And a drained machine was awaited only while it was linked, so a break of one second ended the wait, and 12,000 of 12,000 forwards went with the retired machines (tlast-1). Each machine now remembers what a drained one covers, and waits two minutes for its return if nobody else has that.
That memory is not stored, so a machine that has just restarted waits only for the drained machines that it has reached.
A drained machine whose archive could not start, on a full disk, then held the wait for as long as it ran (tlast-3). The two minutes now count from its last answer, whether or not it is linked.

**[tlast-4](tlast-4-a-leader-with-no-history-names-no-head.md), since fixed.** If one machine has `history.keep_days = 0`, the wait after `cluster add` timed out in 3 of 7 runs. By reading, a shard that such a machine leads names no head, so the new machine copies nothing of it until the lead moves, while the check waits for all. With equal settings none of 5 runs timed out.
