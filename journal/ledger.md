# One ledger

## The problem

Four wrong answers had one cause. The closer reported an HTLC's fate as six lists of corrections, and the channel had a function for each.
Every other place that changed a balance had to remember to book it too.

| Symptom | Cause |
| --- | --- |
| The export stayed 20,000 sat short after a peer fulfilled an HTLC that we had not signed | The rollback booked no gain. It showed after a reconnection, a crash and a force-close alike |
| Two losses of one step became one row | The row's key was made from its content |
| A buyer's receipt hid the opening fee | The invoice stored only what arrived |
| A payment of 550 to 1,500 sat was `succeeded` for its payer and `reversed` for its payee | See below |

## What was built

Package `ledger` has four accounts, and every row of the export is made by moving an amount between two of them, so no row can be unbalanced.
A movement that has no row of its own is stored as a `Posting`, which never replaces another. The closer computes one `Resolution` for each
HTLC, and reports only its changes. One function posts the difference.

## Options

**A posting for every payment and receipt** would make the export a scan of one table. It adds a write to every payment of a phone, and
repeats what the payment's own row already holds in the same record. We did not build it. `ledger/rows.go` reads those rows instead.

**Postings for on-chain movements.** The wallet is in the control group and the channel in a shard, and they read a block at different times.
Neither can post a `sweep` alone: the wallet does not know the channel, and the channel does not know what wallet coins paid. Each would post
to a clearing account named by the txid, and the export would join them. That is what `books` does today with the wallet's rows and the
channels' summaries, so it would change names and need a migration across groups, for no gain. We did not build it. **So the rows for
sweeps and closes are still derived when the export is read.**

## The small payment

Our first guess was the dust limit, since 550 lies just over 546. But 700, 1,000 and 1,500 sat failed too. The payee had published a prepaid
claim that paid 1 to 4 sat/vB in a market of 5. It lay in the mempool for good. The hub read the preimage there and collected from the payer,
while the payee took the expiry to mean that the hub had refunded.

A node cannot know whether its peer saw an unmined claim. So a resolution has a third state, in which the invoice is `unknown` until the peer or a
block decides. With that alone, payments of 500 sat that used to end `reversed` at both ends became `unknown`. So a claim that is worthless
even at 10 sat/vB, and cannot pay the market, now waits for a dip and does not reveal its preimage. The price is that such a claim is not in the
mempool during a dip that the phone sleeps through.

## An export under payments

The shards were read side by side, but a forward is booked on one shard and reaches the other in a message. So under load every export said "Not reconciled". It also read every channel
in one step, which held up payments for 2.6 s on a hub with a million.

| Option | Verdict |
| --- | --- |
| Stop all shards until their messages have arrived | Not built. A read-only token could stall the hub |
| Keep a stored sum of the money in messages | Not built. Every payment would write more |
| Hold a snapshot of each shard's store | Not built. A slow reader would pin it, and a change of leader would end the export |
| Snapshot only the balances, leave out later rows by their dates, and log the messages in memory while the snapshots are taken | **Chosen.** The shards need not be read at one instant, and a payment pays nothing between exports |

Our first version trusted the clock. The simulator then found a row that a former leader had dated ahead of its successor's clock, which the export left out. A snapshot is now dated no earlier than the shard's latest row.

A channel now posts its opening once its funding is final, so the export reads no open channel. [The figures](offline-channels.md#measurements) are with those of offline channels.

Sweeps and closes are still joined when the export is read, for the reason under "Options": no one record knows both what a channel held and what the wallet's coins paid for its close. The closes of
earlier releases would also need today's code for good, which would leave two models of the same thing.
