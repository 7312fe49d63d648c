# A node with no coin that is busy in both directions

## The problem

The manual's comparison with lnd has eight phones pay each other, with 2,048 payments in flight. Before 0.2.0 its p99 was 831 ms. One run of 0.5.0 had 4.8 s, and 103,000 retries.

We suspected the hub's admission control, and counted the refusals by their text. Four in five came from the payer's own node: *too many payments in flight both ways*.

That rule is [closes-8](bugs/closes-8-past-1020-signatures.md). A `commitment_signed` holds 1,020 HTLC signatures, and a node with no coin needs two for each HTLC. It kept 966 for the 483 that its peer might add, which left room for 27 of its own.
Each phone had about 150 above dust. The rest retried every 100 ms in no order, and that lottery made the tail.

## Options

| Option | |
| --- | --- |
| Queue a node's own payments for room | It would end the lottery. But 2,048 in flight at 1,200 a second is a mean wait of 1.7 s in any order |
| Drop the prepaid signatures of the newest HTLCs, not of the smallest | A paid HTLC could then not be pushed out. It changes what both ends sign, for each channel type |
| Give every peer of such a node an allowance of 255 | A merchant that only receives would lose half of its slots |
| **Go by the allowance, and halve it once our own payments have run out of room** | Chosen. No message is new, and a hub of 0.5.0 obeys it |

The node already enforces the allowance on each `update_add_htlc`, so the peer cannot add more after it has a preimage. The new duty is that a rise must leave our own HTLCs their signatures.
The test fails without that. The lower allowance lasts for the connection, since each cut stops signatures for a round trip.

## What it gained

`-run Compare/spliced -phones 8 -onions full -measure 10s -loads 2048`, with the hub, the phones and the clients all on four cores of a busy host with IFMA. One run each.

| | Payments a second | p50 / p99 | Retries | Hub, us | Phones, us |
| --- | --- | --- | --- | --- | --- |
| Before | 1,189 | 817 / 6,618 ms | 28,120 | 429 | 2,255 |
| After | 2,668 | 619 / 1,032 ms | 0 | 223 | 1,004 |

The manual's figure is for eight quiet cores, and was not repeated. The simulator never has so many HTLCs, so only the rig's test covers this rule.
