# A first payment

## The problem

A new user could receive nothing until an operator had opened a channel and three blocks had passed. bLIP 52 says how a wallet and a hub agree on
a fee and open a channel for the payment that is waiting. It leaves open where that payment waits, how each thing happens once, and what
stops a stranger. None of it may cost an ordinary forward anything.

Only the chosen designs were built. The verdicts on the others are reasoning, not measurements.

## How a forward finds an order

| Option | Verdict |
| --- | --- |
| Look each forward's channel id up among the orders | A map look-up for every payment, on the payer's shard, which does not hold them |
| Give the order the alias that its channel will have | A shared funding can be abandoned and proposed again under another alias. And the payer's shard must know to waive the forwarding fee |
| Ids in a range of their own, which name the shard as aliases do | Chosen. Both tests for one are in branches that an ordinary forward never takes: "the fee is too low", and "that is no alias" |

An order that holds a payment is looked at every 100 ms, and 10 ms after a part arrives. Hooks where a peer is heard or a channel becomes ready would
save up to 100 ms of a first payment, and would be in every payment's path.

What an ordinary forward did gain is a field for bLIP 25's `extra_fee`, stored only when it is set, and three nil checks. For 1,000 payments from phone to phone through a
hub of four shards in `internal/lab/rig`, with the collector off, all three nodes and the rig's own checks together:

| | Before | After |
| --- | --- | --- |
| Allocations for each payment | 3,976.57 | 3,976.57 |
| Bytes allocated for each | 593,820 | 593,970 |
| Bytes in the hub's store at the end | 101,227 | 101,227 |
| An HTLC in memory | 272 bytes | 280 |

The switch's `BenchmarkForward` has 9 allocations and 148.6 stored bytes both before and after. No time was measured.

## Exactly once

The order stores its waiting HTLCs, and whether it has asked the control group for a channel. That letter gets exactly one answer. The debt is
stored on the **channel**, and falls in the step that stores the preimage. Each review decides afresh from these, so there is no sequence of phases to resume.

- A flag "paid" on the order would need the HTLC's origin to name the order, and every forward's origin would grow.
- The fee is its own row in the books, and not part of the forward's fee, because the payer may be the hub itself.
- The hub sends `channel_ready` only once the funding is published. A phone sends its own at once, so "unfunded" had to mean "not mined, and not
  both ready": otherwise an abandoned batch would make it force-close a channel that never existed.

## Strangers

| Option | Verdict |
| --- | --- |
| Publish the funding only after the preimage (`client_trusts_lsp`) | An unpaid channel would cost nothing on chain. But fundings are shared, so one peer's refusal would undo the channels of the others, who have been paid already |
| Never close an unpaid channel, and cap their number | The loss is bounded for ever, but probes and mistakes fill the cap for ever too |
| Cap them, use one for its peer's next order, and close it after a day | Chosen. One counts until its close is final, or its peer could make room by closing |

An unpaid channel carries only HTLCs that pay for it. Its phone must not then write ordinary invoices that name it, so the hub withholds its
`channel_update` until it is paid, and the phone has no hint.

An order's route hint has no forwarding fee, and orders are free. So a peer with a channel could have received everything without fees by ordering each time. Such a
payment now loses the ordinary fee as its `extra_fee`.

Selling is off by default, since it commits the hub's coins at a peer's request.

## Inbound capacity

| Option | Verdict |
| --- | --- |
| Pay an invoice of the hub's, which then splices in (as bLIP 51 does for channels) | The phone trusts the hub for up to an hour, and a settlement that goes on without it needs a refund |
| Move the price inside the splice | Chosen. It took one TLV. The member's request is a splice-out with no output, and the hub's an ordinary splice-in |

The hub reserves nothing when it is asked, because asking is free.

## What the simulator found

The corner `first-payments` has its own draws, so that plain seeds are what they were.

| Seed | Fault | Wrong guess |
| --- | --- | --- |
| 11, 128, 262 | Two invoices of one new phone were paid at once. The second took the channel that the first had opened, and the first was refused for good | That an order which has had a channel opened has had its channel. An unpaid channel now belongs to one order, and an order that loses it may open another |
| 10, 291 | An unpaid channel was closed early | That the hub's height at the proposal is the chain's. It was catching up. The day now counts from the funding's block |
| 353 | A settlement waited 30 s for a channel that had left it | That a waiting request can always be called. A purchase cannot while the hub has a splice of its own |

Seed 246 was the simulator's own mistake: it asked for a splice of a channel that was one second old. Reading the code found two more: the hub's export did not
reconcile until the funding was mined, and the invoice token could make a phone trust any peer.

## A thousand at once

In `internal/lab/rig`, whose time is simulated and whose links and disks take none, 1,000 new phones were sent 20 payments a second through a hub of 48 shards, which
crashed whole after 20 s and restarted at once. All were paid by 50.1 s, at the first try and the slowest after 3.8 s, with 1,000 channels and 25 transactions. That shows that the default
bounds do not hold such a crowd back. It says nothing of speed on real machines.
