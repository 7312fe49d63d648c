# The chain: one view per process, a wallet that idles, and a miner that can be told what to do

Figures are from a 32-core AMD EPYC with other work running (load about 2.5), by
`go test -run '^$' -bench . ./internal/wallet ./internal/lab/simchain`. An option with no figure was
reasoned about and not built.

## Nodes ask the block

A lab process holds thousands of nodes, and a block comes every 3 s. If each node scanned each block,
the work would be nodes times transactions. So a block is downloaded and indexed once (by id, spent
outpoint and script), and each node asks about the few things that it watches. A hub watches more
than a block holds, so the wallet walks whichever side is smaller.

| Wallet | Cost |
|---|---|
| A block of 5,000 outputs, none of them its own | 1.05 us, no allocation, no write |
| Creation and first block (key ring, 40 look-ahead keys) | 1.1 ms, 62 kB allocated |

Derived keys are not stored, so a restart derives one for each address ever paid. That is unmeasured
for a hub with tens of thousands of them, and is the first place to look if the control group starts
slowly.

## Look-ups and blocks must describe the same chain

Each of 300 members checks every input of a draft. Unshared, that is about 135,000 `gettxout` calls
for 450 inputs. With a shared memory, 300 readers cause 450 calls and one block download
(`TestNodesShareDownloadsAndLookUps`).

The danger of remembering is a node that sees a block spend a coin and is then told that the coin is
unspent.

- Expiry by time still allows that, only for less long.
- Checking the `bestblock` field of each answer fails, because the answer for a spent output is `null`.
- Answering from memory on the caller's goroutine lets a block overtake the answer on its way into
  the node's queue.
- Chosen: one goroutine moves the tip and gives all answers. Each batch has `getbestblockhash` at both
  ends and counts only if both equal our tip. It costs a round trip even when all is remembered.

A server whose height falls is treated as away, since one that is reindexing calls spent coins
unspent. The price is that a reorg to a shorter chain with more work is seen only once it has grown
as long as the old one.

A wrong guess: that the racing test (`TestAnswersAreNeverStalerThanBlocks`) covered the two tip checks.
Eleven faults were put into the three packages on purpose, and removing those checks was the one that
no test caught. `TestAnswerFromAnotherTipIsNotTaken` now mines a block at exactly that moment.

btcd's `rpcclient` was passed over because its calls take no context. The `getrawtransaction` call is
avoided because it needs a transaction index. A server with no fee estimate gives a warning and
10 sat/vB, because a node that will not start cannot defend its channels.

## Wallet

- **Addresses repeat before they outrun the seed.** Every aborted splice takes a change address that
  is never paid. After 20 of those, a BIP 44 scan stops short of later coins. A wider look-ahead only
  moves the edge, multiplies the 1.1 ms, and does not help other wallets. So at most 20 are out past
  the last one finally paid, and then they come round again. This costs privacy in a burst, and
  whoever looks for its outputs in a shared transaction must count equal ones.
- **Spent is a fact apart from reserved.** A release clears only the owner. When a reorg undoes a
  spend, the spend is usually back in the mempool, so the coin rests for 3 blocks past the old tip.
- **Superseded is worked out, not stored.** A replacement can die through an input that the older
  transaction lacks. A stored flag would then leave the older one valid, unbroadcast, and holding its
  coins for ever.
- **Only an input of ours supersedes.** At first any shared input did. A member could then put its
  settlement coin in a splice of another channel, and the hub stopped offering the settlement, so it never
  heard the refusal that makes it drop that member. Now both are offered.
- **Fewest inputs.** Largest coins first, and the smallest that finishes. Searching for a sum that
  needs no change saves 124 weight units, and one more input costs 273.
- **A known gap.** The wallet learns a fate from blocks after `Publish`, and from its own coins. If a
  stranger's input was spent earlier, it keeps trying for 2,016 blocks, unless the owner calls `Forget`
  or publishes a conflict.

## The simulated chain

Running btcd itself would not do. Its regtest subsidy totals 15,000 BTC against the 50,000 that a hub
needs, it mines by each transaction's own feerate, and it has no way to mine a replaced transaction.
So btcd's checks are used as a library, and the coin set, mempool, BIP 68 arithmetic and block
assembly are ours.

To check those, a random history with replacements, timelocks and reorgs runs at regtest's own subsidy,
and every block of every branch goes through btcd's full validation. The tips and the coins must
agree (`TestBlocksPassFullValidation`). It catches a BIP 68 lock that is off by one.

The chain's lock is held while scripts run, so their time delays every look-up. For 600 P2WPKH
inputs, in two alternating runs:

| Way | 2 cores | 32 cores |
|---|---|---|
| btcd's `ValidateTransactionScripts` | 67 and 69 ms | 28 and 28 ms |
| btcd's engine, one run of inputs per core (chosen) | 70 and 70 ms | 12 and 12 ms |

The first guess was that btcd's validator, being parallel already, left nothing to gain. It also
reports whichever failure comes first in time, which a replayed seed must not depend on.

Where Bitcoin's nodes differ, the mempool takes the stricter rule: no new unconfirmed inputs in a
replacement, no carve-out, no packages, no version 3. Full replacement without a signal is the
exception. These rules follow BIP 125 and what is generally known of Bitcoin Core. Neither they nor
the bitcoind calls have been compared with a running bitcoind.

The faucet pays 50 outputs to a transaction. One large transaction would be stored whole by each wallet
that it paid, and would not fit the 65,535 bytes of `tx_add_input`.

## A look-up needs a server that is quicker than the blocks

A demo on two badly overloaded cores once left a settlement waiting for 83 s, across a change of leader, and then finished it.
The coordinator was waiting for `Outputs`, which is answered only from a tip that stays the same from the poll to the end of the
batch. With a block every 200 ms and a delay added to each call, a look-up took 87 ms at a delay of 20 ms and 200 ms at 40 ms, and had no
answer after 30 blocks at 60 ms. So the server must answer in about a quarter of the block interval. That fits what was seen, though
that run's call times were not recorded. We kept the rule, since it is what makes one answer describe one moment; it costs only time, and on
Bitcoin the margin is minutes.
