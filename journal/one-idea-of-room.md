# One idea of room

A wallet with two channels can have room for a payment only in both together. A hub cannot split an HTLC, so the payer must. But if the room has gone when the payment comes, the hub must sell more.

| What the invoice names | Result |
| --- | --- |
| The standing order, as in 0.6.0 | Always payable, but the wallet pays for room that it has (arrival-2) |
| The channels | No wrong charge. But it never buys room (scroll-6), cannot be paid to the last 5% (scroll-1), and does nothing for an invoice with no amount |
| The order, and the hub refuses the whole amount | Built. A spliced payer splits only between several hints, so it failed where it had succeeded. Teaching the payer mended that, but not for payers of 0.6.0 |
| The channels and the order | Not built. Parts that take different hints [never meet](deciding-at-arrival.md) |
| **The order twice, with a mark in its id** | Taken |

The id already carried the amount as an exponent and a mantissa, whose top bit is always set. Clearing that bit marks the payment as one that may need parts, and its lowest bit makes a twin.
Both hints lead to the same order, so the hub alone decides, as it does for any other invoice (`liquidity/inparts.go`):

- A payment goes in parts if the rest is at most 15/16 of the room of the five roomiest channels. Halving ends within that margin, and `receivable_in_parts_msat` leaves it out.
- Then a part that fits is passed on, and one that does not is refused. The two had different bounds at first, and payments hung ([coda-1](bugs/coda-1-a-payment-for-five-channels-hangs.md), [coda-3](bugs/coda-3-parts-that-are-given-back-are-not-sent-again.md)).
- Otherwise the hub sells room. It also does for a payer that brings the whole amount a third time, and so cannot split.

It needs no peer feature, message or stored field. On the real programs, [400,000 sat into rooms of 288,000 and 189,000](bugs/scripts/arrival-2.py), with an amount in the invoice and without:

| Which party runs 0.6.0 | With room | Once it has gone |
| --- | --- | --- |
| The payer | Paid in parts, at no fee | Buys room |
| The hub, or the payee | Buys room, as before | Buys room |

lnd and Core Lightning 26.12 each paid such an invoice once in the same way: in parts at no fee, and then by buying room.

The table of scenes found three faults in the first version. A splitting payer's retry counted as a third try, and bought room. The twin made a sleeping payee's payment wait twice. And a hub's own retry did not wait, because its first routes were now refused before they reached the wait.

**Cost.** Such an invoice has a second hint. A payer that cannot split fails once, with a retryable code.
