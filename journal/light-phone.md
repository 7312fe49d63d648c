# The light phone

## The problem

A phone needed a Bitcoin node's RPC password, and read whole blocks. Behind a counting relay it used 336 MB a day while idle, at the poll of 250 ms. One that had slept
through 36 blocks of 0.8 MB had to download them all before it could take the payment that woke it. No wallet can ship that.

No light client can prove that a close did *not* happen, so every choice needs one honest server. Cost then decides. BIP 158 filters are reported to average 22 kB a block,
which is 3.2 MB a day and 22 MB for a week, and they cannot look up a settlement's inputs. We did not build them. Electrum was built, and [the manual](../docs/light.md#traffic) has its traffic.
Its price is privacy.

## Who says what is watched

The first plan was a call, `Watch(script)`, wherever a script comes into being, and a source that follows a commitment's outputs by itself. That needs the call in the right
place, before the right block, and again after each restart. One that is missed loses money silently.

Instead, each group *derives* its filter from its state. A block says which filter it was searched for, and the group derives the filter again before it takes the block. If that has grown, it asks again.
So there is nothing to register or restore, and the state machines stay as they are. It also let the existing scenarios run on filtered blocks. Those found two gaps that no new test
had thought of: a splice that a deep reorg has undone for good, and a dead candidate that was noticed only with the next block.

## When the independent server is away

| Rule | What goes wrong |
| --- | --- |
| Read no block until an independent server has searched it | That server's outage stops the penalty, although the hub's server may be showing the cheat |
| Read on any server's word | The hub hides its cheat during the outage, and the block is never read again |
| **Read on any server's word, stay blind, and replay what turns up later** | The groups must survive a replay |

A replay is a reorg to the same blocks, which they already survive. The cursor keeps the txids that it was given in the last 4,032 blocks, so a missed transaction is recognised after a restart too.
That also closes a race in the protocol: a server tells of a block before the scripts in it, and nothing says when it has told of all. Polling every script at each block would cost several MB a day.

We had guessed that a deep replay would need no change. But the wallet forgot a spent coin after 144 blocks, and a replay would announce it as a new deposit, so a light wallet keeps it for 4,032.
A replay also gave the wallet's transactions new dates, as a reorg does, and so moved weeks of rows in the export. The wallet now stores their dates until it has read their blocks again.
In the simulator, where the servers show a quarter of the transactions a block late, 60 plain seeds with 610 replays and 50 seeds of all corners kept every promise.

## What a Merkle proof leaves open

- It does not cover witnesses. A server could remove the preimage from a claim, and the payer would call a paid payment failed. So the phone runs the script of each input that spends a watched output.
- A mined transaction of 64 bytes can pose as an inner node. We first refused such transactions. That guards the wrong direction, and one real spend of that size would have
  ended every honest session. Each proof is now compared in length with the coinbase's.

## Scripts that others choose

A hub chooses a draft's other inputs, and anybody can add an output to a transaction that pays us. Either can name the busiest address in the chain, whose history no server will send. If a block
had to wait for every script, that would be a free way to keep a phone from ever reading a revoked commitment. So such outputs are a class of their own, searched last and dropped for an hour if that fails.
A flood of our own scripts costs real fees. It is downloaded shortest history first, and leaves the phone blind but reading.

Waiting for a slow server had the same flaw. A server that was forgiven as soon as it caught up could make every few blocks wait 3 s. The wait is now a budget for each server.

## A settlement's inputs

| For 450 inputs | Bytes with one server |
| --- | --- |
| Download each input's transaction | Up to 550 kB *each*, if it is an earlier settlement (computed) |
| **The hub gives the scripts, and `listunspent` confirms them** | 138 kB |
| The same for a bump, where that list omits what the mempool spends, so the histories are read too | 251 kB |

The first is a proof, and the second is the independent servers' word. The phone asks for the scripts, so other members and the hub's payments pay nothing for this.

## Pings

A ping and its pong are 78 bytes, and about 230 with TCP's headers and an acknowledgement. Every 10 s, that is 2 MB a day. The hub pings after 30 s of silence, so 28 s is the slowest
that needs no change to hubs. Go's TCP keep-alives, every 15 s, would then begin to fire, so they are off. The question about the hub's height goes every 10 minutes, in place of every 20 s without a block.

We had reckoned an idle day at 1.5 MB from those, and the real programs used 13 MB. The hub asks 32 peers for their height every 4 s while no block comes, so a hub with few phones asks each of them every time, and each
answer draws a ping. A light phone now says in `init` that it is metered, and is asked every 10 minutes. Between those it counts as silent. Leaving it out of the sample instead would let two other peers blind the hub.

## Not tried

No real Electrum server was run, so their limits on requests and the wording of their errors are taken on trust. A restore subscribes to about 1,200 scripts, which a public server may throttle.
