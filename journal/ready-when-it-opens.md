# A wallet that is ready when it opens

After two months away, a light phone's first payment took 18 s at a round trip of 100 ms, and `Start` took 1.5 s. Each missed block delayed the payment by 2 ms.

## Where the time went

No profile was taken, but the change below removed nearly all of the cost for each block. That was one Step for each block, in both groups, with a new Query to the Electrum client each time. The servers had answered long before, because their histories cover the whole absence at once.
The rest was round trips in series: one for each 2,016 headers, and then a subscription and a history for each reader.

## What was built

- **Empty blocks come in runs.** A block carries a way to the next one, as far as every server that has searched it has searched, and up to the first transaction that any has proved. The group still sees every block, in order.
  A run ends at a block that changes the group's state, when the group begins to watch something new, and near the tip. So no rule about safety changed.
- **Headers are pipelined,** and the histories of all readers are read beside them.
- **`Start` waits for no server,** and reads are answered from the store until one has been heard.
- **`HandleWake`** is `Leave` and `WaitUnneeded` for every channel, repeated until none is new or needed.

| Blocks missed | `Start` before | Paid before | `Start` now | Paid now |
| --- | --- | --- | --- | --- |
| 1 | 0.7 s | 0.9 s | 0.1 s | 0.7 s |
| 1,008 | 1.1 s | 2.6 s | 0.1 s | 0.8 s |
| 4,320 | 1.3 s | 8.6 s | under 0.1 s | 1.0 s |
| 8,640 | 1.5 s | 17.7 s | 0.1 s | 1.3 s |

These are single runs on regtest and a loaded host, with no TLS and no limit on bandwidth. The changes were not timed one by one. Seven more phones paid after 8,640 blocks in 1.18 to 1.40 s, with a median of 1.25 s.
The first `ConnectPeer` after a restore of 14,083 blocks fell from 26 s to 1 s.

## What is still missed

The aim was a median of 1 s, and 3 s beside a stalled server. With a second server that accepts and says nothing, the payment took 4.6 s if it was the hub's (two runs), and 6.3 s if it was independent (one run).
Those match the 3 s that blocks wait for a straggler and the 6 s that payments wait for every estimate. Both waits guard against a liar, so they were left alone.

Two designs were not built. Jumping over empty blocks would save their remaining cost, but groups act at certain heights, such as the wallet's wider search every 144 blocks. Paying before the chain is read needs a new rule about safety.
Two round trips could still go: the probe for a fork could travel with the headers, and the first estimate is asked for twice.

The library's size was only examined. Of its 19 MB of code, 6.2 MB is ours, 2.3 MB Pebble's, 2.1 MB Connect's generics and 1.5 MB protobuf's, and the symbol table of the runtime adds 18 MB.
The linker keeps every exported method, because `mobile` finds methods by name and `config` renders a `text/template`. Both must go before either gains anything.
