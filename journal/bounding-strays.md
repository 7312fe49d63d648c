# Bounding other people's commitments

## The problem

A node that cannot rule a restore out keeps every commitment of the chain that it cannot account for. Our own close of a lost channel pays no key that we can derive, so only the peer's backup, which may come late, shows that it is ours.
Each shard has its own copy, at about 460 bytes an output, and [a stranger can mine 21,600 outputs in a block](bugs/marrow-5-lookalike-commitments-fill-a-hub.md).

## Options

Only the last was built. The others were judged by reading.

| Design | Verdict |
| --- | --- |
| Keep them in the store only, with rows to look them up by | It moves the growth to the disk and the log, about three rows for each output in each shard |
| Keep one index for each machine | Shards move between machines with their stores, and it would only divide the growth by 48 |
| Keep none, and read the chain again on evidence | A backup has no height. An ordinary restore would read years of blocks before it claimed an HTLC, and a pruned server has none of them |
| Always keep the newest, and read again for each lost channel | A restored hub hears of thousands, one after another, and claims nothing while it reads |
| Keep the newest, but all for four weeks after a sign of a loss | Chosen |

A lost channel is younger than the disk, so its close is in a block that is read after the restore. A restore that the node notices at its start therefore needs no block again, and is as quick as before.
Blocks are read again only for a peer that comes after those four weeks, or after a restore that nothing showed. A commitment that pays one of our keys, or that fits a returned backup, is never dropped.

**Wrong first.** We took any epoch but zero for a sign of a restore. That held in the tests, but a real directory has one from its first start, so the script that found the bug still failed.

## After a restore

To keep all in those four weeks left a restored hub open to the same flood. The usual bound would not do there. A shard takes the closes of every other shard for strays, so an ordinary restore would pass it, and a pruned server cannot give a block again.
So the room is then 25,000 outputs, about 550 MB for 48 shards, and four more for each of the node's channels. What goes first is not the oldest, but the commitment with the least money for each output.
To push out a close of two outputs and 100,000 sat, a stranger must tie up about 9 bitcoins in a block's worth of outputs. Once anything has been dropped, the hub reads the blocks again for each lost channel that it hears of, so it misses that close only if its server has pruned them.

## After a restore from the seed

The larger room lasts for good, and grows with the lost channels that the node hears of, since it does not know its size. It covers only the blocks after those that the restore had to search.
The node's own closes may be in any of the earlier ones. To drop one there would mean reading years of blocks again for each peer that returns, while nothing is claimed.

## What is left

A flood from before such a restore stays. A close that pays the key of a channel from before the pool has only its worth to protect it, since that peer's connection begins no new search.
