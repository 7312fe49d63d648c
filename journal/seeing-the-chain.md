# Knowing that the tip is the present

## The problem

The node took its chain server's tip for the present. With the server syncing, dead, pruned or cut off from its own peers, a hub stayed ready,
kept its leads and forwarded. At 85 blocks behind, a payer and a payee who both used the hub's height took 200,000 sat from it: the payee was
paid, and the payer's HTLC had expired already. The simulator had passed, because its servers could delay a block but never the tip.

No one signal is enough. A syncing server says so, and a dead one is plain. But a server that has lost its peers says only things that were once
true, and on a test chain an hour without a block is normal.

## The shape

All evidence goes to one `chain.Lookout`, which has a lock but no clock. The client feeds it, and so do the simulator and the rig, so the code that
judges is the same in all three. A group reads the verdict once a step. A payment's path gains three or four comparisons of a cached value, and loses a
lock: the router used to ask the client for the tip at each HTLC.

An event to the groups was the first idea. It fails after a suspension: the socket's messages can reach the group before any goroutine has noticed
the gap. So the verdict is worked out when it is read, from the time of the client's last beat.

Refusing in that moment would be safe, but a phone that is woken for a payment would refuse that very payment whenever the HTLC beat its first poll.
So *waking* and *catching up* hold events back, for a bounded time, and only *blind* refuses. A group that is starved of blocks lets its events
go, or its calls would hang with no reason given.

## A stall that the server does not know of

| Option | Result |
| --- | --- |
| A fixed age of the tip | Right for ten-minute blocks. At 2 h it is 2,400 blocks of a 3 s chain, and any age refuses an idle test chain. Kept as a setting |
| The pace of arrivals, by our own clock | Built in b917b4a, and removed. It is lost at a restart, which is the first thing that an operator tries. And a server that trails by 85 blocks delivers them at a perfect pace |
| The pace of the blocks' own dates | Chosen. It has no state, so it covers both. It costs two round trips, only for a tip that is over a minute old. It needs our clock within a minute |
| Peers' expiries | Not built. An expiry is a height plus a delta that the payee chose, from 18 to 1,008, so it shows no height. And thieves use ours |
| Peers' heights, with each payment or block | Not built: bytes on the main path, or 17,000 messages a second at 50,000 peers and 3 s blocks. Whoever talks most would weigh most |
| Peers' heights, when asked | Chosen. 96 questions each 12 s on 48 shards, whatever the load |
| Other machines' and servers' heights | Chosen. They are ours, so one is enough. Machines add it to the report that they already exchange |

On two years of blocks at random (105,000, mean ten minutes), 99.4% follow a pace by the rule, and none is taken for a stall. On such a chain the
rule allows about 4 h, or 24 blocks. A forward has at least 34 in hand.

The price is that a test chain whose steady miner is stopped looks stalled. Nothing can tell the two apart, and a retryable refusal is the cheaper
mistake. One block ends it, because the long gap spoils the pace.

At first peers were asked only while no block came. That missed the trailing server too, so now they are asked always, only less often.

A peer that was asked and has not answered counts as disagreeing. Otherwise two new phones could speak for 50,000 old ones that do not know the
question. A crowd that holds most of the connected channels can still make a hub refuse payments, for 30 s after its last lie. Peers' word never
moves a deadline or delays a close: only the server's own headers do, and only while its blocks keep coming.

## Wrong guesses

- *A pruned server is the client's to notice.* A reader of blocks cannot be cancelled, so one from a group that had moved away would have kept the
  machine blind for ever. Groups now register their waits. The same dead reader made every turn of the client fail, which cut it to one block a poll.
- *Hold events if the group is behind when the step begins.* A reorg's first block takes the group back, in the middle of a step. An existing test
  caught a held invoice being refused there. The check is now made for each event.
- *Give up the leads when blind.* A handover takes 2.5 s from there, and in `gray.toml` the machine refused 238 payments meanwhile, which failed the run.
  A machine now calls itself unfit 3.5 s before it would be blind, and the two graces grew from 2 s and 3 s to 4 s to make room. The same run then refused none for that.
- *`initialblockdownload` means syncing.* On a test chain it also means a start on a tip that is a day old. That case was excused at first, and so was the pace of
  such a chain. But a real server that starts after a day and has no peer looks the same: a hub that was 150 blocks behind took a payment. Both excuses are gone, and a test chain
  needs one new block. This is from bitcoind's documented behaviour, and was not run against it.

## What is left

A server that lies, or an eclipse of every server and most peers with blocks that are freshly made, fools any node that does not have a second way to
the chain. On a chain whose blocks come on command, a stall that all share cannot be told from an idle chain.
