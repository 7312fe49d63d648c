# The graph, outside the logs

A hub that pays beyond its peers needs the public graph: about 40 MB of signed messages, which strangers change all day. All of it can be learned again, so it
gains nothing from Raft, and in a log it would let any node on the network make the hub flush its disks. Each machine therefore keeps its own copy.

## One sequence for every reader

Peers that we relay to, the other machines and the file all want what has changed since they last looked. A queue for each would need its own bound, its own rule for
superseded updates, and a second path for a reader that has overflowed or is new. Instead the store numbers its changes and drops superseded entries, and a reader is only a cursor.
A slow reader costs no memory, and a new one starts from zero. Core Lightning's `gossip_store` works in the same way, on disk.

The machines poll each other with such a cursor four times a second. Pushing would deliver sooner, but would need a separate way to catch up. The delay matters only for the balances
of our own channels ([route search](route-search.md)).

An update for an unknown channel is not kept in case its announcement follows, as lnd keeps it. The peer is queried for that channel instead, so only messages behind a validly signed announcement wait.

## Wrong guesses

- **4 KiB was thought ample for one announcement.** A real node announcement in the test data has 6,771 bytes. The limit is 16 KiB, and a waiting message counts once more for each KiB.
- **Queries of 500 channels overflowed a peer's 3,000 waiting messages** by 40 in an honest sync of that data. With 400 nothing is dropped.
- **A signature with a high S was counted as forged.** Our verifier refuses that form, but the library that lnd uses accepts it. Anyone could have had an honest lnd muted by sending it a
  hundred. Such messages are now ignored without a penalty. This was found by reading, and not tried on lnd.
- **Equal graphs do not have equal timestamps.** lnd kept an older update of ours when the newer one changed nothing else, so the comparison leaves timestamps out.
- The signed gossip among the test files is of testnet3, and not of the main network.

## Measured

With 3,001 channels on a busy host, the hub synced from lnd in 50 s and from Core Lightning in 5 s. A new lnd learned them from the hub in 16 s. A new Core Lightning showed
them all at once after 124 s, probably because it asks the chain about each output through a process of its own.

A graph of 50,808 channels and 17,256 nodes has 41 MB of messages. It takes 99 MB of heap, which the bound on memory estimates as 85 MB, and its file loads in 0.7 s.

A valid update costs 6.6 us from the link to the search's graph (`BenchmarkUpdate`), so a peer at its limit takes about 7% of a core. Decoding it only once saved three of
its seven allocations but no time, and was not kept.

The aim is that a flood adds less than 10% to payments' p99. **One run on 32 cores met it.** `TestMeasureAGossipFlood` sends five times the limit, of which all that is admitted is valid news. It first ran with three
machines, two phones and the flooder on three cores of a busy host. In four runs the p99 between phones rose by 23%, 7%, 7% and 188%, and that of payments to the flooding peer by 28%, 6%, 12% and 237%.
No payment failed, but the flooder took the hub's cores.

Commit e1634a9a then ran once on a virtual machine of 32 cores that ran nothing else, though its host had other tenants. One hub machine accepted 171,863 messages and dropped 496,876, and no payment failed.

| Median / p99, ms | Without a flood | In a flood |
| --- | --- | --- |
| Between phones | 57 / 142 | 54 / 146 |
| From the hub to the flooding peer | 24 / 124 | 29 / 124 |

## Not built

- Blacklisting nodes that sign two announcements for one funding. The first is kept.
- `query_flags` in our own queries. lnd does not read them, and they would only spare us announcements that we already have.
- Checking fundings on a pruned server.
