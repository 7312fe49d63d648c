# What is kept to punish an old commitment

## The problem

To take the HTLC outputs of a revoked commitment we must rebuild their scripts, so something of every HTLC that was not dust stays until the funding is spent. At c30e0fd that was a row
for each, with its hash, its expiry and its first commitment: 49 bytes in pebble, and so 98 for a forward on each replica.

## The floor

A script holds the RIPEMD-160 of the payment hash, and the expiry only if we offered the HTLC. The amount is in the commitment. Those 20 bytes are the payee's choice, and cannot be
derived or compressed. So the floor is 20 for an HTLC, and 40 for a forward whose channels are pruned apart.

## What each change gains

Sizes are of compacted tables, for 2,000 channels of 200 rows each, half of them offered.

| Bytes on disk for an HTLC | 1 in a row | 2 | 8 |
| --- | --- | --- | --- |
| c30e0fd, always one | 49.3 | | |
| The short hash, no needless expiry, and one row for all that leave a commitment together (46ca97a) | 36.5 | 28.9 | 23.1 |
| No id in the key and no counts in the value (841500d) | 32.4 | 26.4 | 22.5 |

The first column is the gain of the shorter entry by itself, and the others add the shared row. The id can go because each direction folds once for each of the peer's commitments, which
the property test of two ends now asserts. The rush has 1.46 HTLCs a payment in 1.27 rows, so it keeps about 45 bytes where it kept 72. In the log that is 76 bytes before, 58 after the first change and 54 after both.
The price is one RIPEMD-160 for each.

No penalty is weaker: the scripts are the same bytes. A row has one first commitment for all its HTLCs, the earliest, so a search may try a few scripts more. Rows of format 4 are read where they lie.

## What was not done

These were weighed on paper.

| Option | Why not |
| --- | --- |
| Keep nothing, and punish the cheat's second transaction | It need never make one, and the money is then stuck. That is a weaker penalty |
| Pack old rows into pages | 22 bytes for 32 on a quiet channel. But each entry is logged again and its row deleted, on three replicas, and reading them back makes the leader index its records |
| Hold a page in memory until it is full | The entry must be durable in the record that forgets its HTLC |
| Leave finished HTLCs in the store until there is a page of them | Their onions would reach pebble, at fifteen times the size |
| One hash for both channels of a forward | A penalty would depend on another shard, and pruning on both channels |

## Bounding it

The floor above means that no encoding can bound the history. Only spending the funding output does. These were weighed on paper, and the last was built.

| Option | Verdict |
| --- | --- |
| Forget small or old HTLCs | A weaker penalty |
| Close a channel at a limit | It would close the best customers' channels |
| Splice every channel on a timer | At 5,400 payments a second over a million channels, each grows by about 33 kB a day. A splice costs far more than that disk |
| Splice a channel after a number of HTLCs | **Chosen.** The number comes from HTLC ids, so a payment stores nothing more. It counts dust too, which only makes a splice early |

This bounds each channel, and so what a few busy ones can take. Many quiet channels still add up until each reaches the limit, and a peer that will not splice is not bounded at all.

The first version asked only at a block, and only if the peer was online and wanted no splice itself. So a peer that was away at each block, or whose own request waited for lower fees, was never renewed,
and nothing told the operator. Asking for offline channels too would repeat the request for as long as the peer stayed away, so the node asks when the peer disconnects instead.
