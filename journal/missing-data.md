# Missing data is not no data

## The problem

With `log/*.log` deleted, a phone started, ready, with 0 of 300,000 sat. The only check was that each group's records follow one another, which
finds a hole in the middle and nothing at either end. Pebble makes a new database where it finds none, and takes a manifest that was cut short for a torn one.

## What vouches for what

Every part needs a witness in another part, and the chain has to end in one whose absence is itself refused.

| Lost | Witness |
| --- | --- |
| The whole log, or log and state | The label says that a log was begun. A directory without a label is refused if it has either folder |
| The log's first segments, or all or the newer part of the state | The state names the first segment that it needs. It is written with each checkpoint, before any segment is deleted |
| The last segment, or its end | Its receipts |

A separate file for the first of these would not do: without it, a directory would look like one from the release before.

## The end of the log

A log that was cut short is byte for byte one whose last write was torn. The options:

| Option | Why not |
| --- | --- |
| Note the length at a clean stop only | A phone is usually killed |
| Flush the length with each flush | Twice the flushes |
| Size each segment in advance, so that any cut shows | It needs writes in place, which the file layer's stand-ins refuse, since the log promises never to make them |
| Append the length to a second file after each flush, without flushing that | Chosen. It is exact after a kill, and after a power cut short by what the kernel had not written back |

That is one more `write` of 12 bytes for each flush on a node of one machine. In `BenchmarkRecord` it added no allocation, and its CPU time was
lost in the noise of a busy host: 466 to 607 us a flush with it, and 509 to 545 without. Without it the test below starts with no keys. A replica pays nothing: it takes its log for an old one at every start anyway.

## What was not obvious

- **Checking must not open the state for writing.** Pebble deletes the tables that its manifest does not list, so a refusal would have destroyed what a
  repair needs. The check opens it read-only first.
- **An empty last segment used to be made again** at each start, by deleting and creating it. Once the state names that segment, a crash in between would be
  refused as a loss. It is now kept, and the next one begun.
- **The lock file counted as data.** A lone node whose `records/` held nothing else would have started afresh.

## Evidence

`TestNoLossOfFilesIsTakenForNoData` takes a disk at four ages, killed or stopped. It removes, empties and cuts each file and folder in turn, and some sets of
them. Each start must either have every confirmed key, or refuse twice, say what to do and leave the tables and the log as they were.

A directory of the release before has no witnesses until its first start. It is refused without a log, or with an empty state and a log that does not begin at 1. The
loss of its log's end, or of the contents of both folders, cannot be seen.
