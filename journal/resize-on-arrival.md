# Resizing on arrival

## The problem

A wallet that received 150,000 sat and then 300,000 got two channels, and a third for 400,000. Each has its own reserve and will need its own close. Splicing exists to avoid that,
but the only splice that added room had to be bought beforehand, and counted half an hour later.

With this change the same payments, on a hub of three machines, leave one channel with 445,000 sat, from which 350,000 are paid in one part.

## How the payment gets into the channel

Only the last design was built. The verdicts on the others are reasoning, not measurements.

| Option | Verdict |
| --- | --- |
| Hold the HTLC until the splice locks, and then forward it | No trust, but the payer waits three blocks, and so does every channel on its route |
| Use the splice before it confirms, as bLIP 36 assumes | It gives up the promise that a splice counts only at 3 confirmations, and needs chains of unconfirmed splices |
| Collect at once, splice in, and pay by an HTLC after the lock | No change to splicing. But the hub holds the money until the phone next runs, which may be weeks after the confirmation |
| Push the payment in the splice, and have the phone send its preimage with `tx_signatures` | The first plan. The payer's HTLCs, the invoice and the settlement's rounds become one state machine. A phone could also make the hub reserve a coin and spend it back, for free, by stopping at the last message |
| Exchange the preimage for a debt first, and then push that debt in a splice | Chosen |

The fourth looks safer for the phone than the fifth, and is not. A member never gets the hub's input signatures, so in both the hub can take the preimage and broadcast nothing.
Since the trust is the same, the exchange can come first, and then there are two small problems:

1. **Does the hub owe the payment?** One record settles the payer's HTLCs and stores the debt. The offer before it binds nobody, so it is not stored, and everything that fails an order's payment works as before.
   The phone stores its acceptance and asks until it is told.
2. **Is the debt paid once?** The debt is the hub's splice request. Such a request already locked at most once through bumps, reorgs, double-spends and moves of its slot. If it ends in any other way, the one function
   that ends requests passes it to the service that repays by a new channel. No part of signing or locking changed.

The price of this order is that the hub takes the money before it has reserved a coin. So it asks its wallet twice: before the offer whether it could pay, and after the acceptance to keep the money.
With only the first question, four payments that came together were all collected against the coins for one.
Keeping the money from the question on was written and taken out again: a stranger could have tied up the wallet by refusing its own payments.

## The invoice between the preimage and the result

Calling it `arriving` as soon as the preimage leaves would need a way back to `open`, if the answer is lost and the payer is refused after 90 s. A shop may have handed over its goods by then.
So the invoice stays `open`, but cannot expire, be cancelled or be paid. `arriving` always means that the payer has paid.

## The books

The `splice` and `open` rows already count whatever a transaction adds to a channel. Leaving the push out of them would have needed a special case in each, and one more for a push that arrives after a restore.
Instead, one posting at each end records the debt, and the row that delivers it has the opposite amount.

## What it costs

A settlement of one is 253 vB. With a least fee of 2,000 sat and no proportional one, in `internal/lab/rig`:

| Feerate, sat/vB | 2 | 20 | 150 | 500 |
| --- | --- | --- | --- | --- |
| The hub keeps, sat | 1,999 | 7,224 | 54,186 | 180,624 |
| It pays the miners | 507 | 5,065 | 37,988 | 126,625 |

A forward runs no new code. A hub keeps 16 coins, and each settlement ties one up for three blocks, so settlements of one would stop at about 32 an hour. Arrivals that wait for a coin therefore share the next one.

## The fees of a burst

Each payment that finds no room pays an opening fee, even if it joins another's splice and fits into the spare room that this brings ([arrival-3](bugs/arrival-3-a-purchase-behind-another-brings-no-room.md)).

| Option | Twelve payments of 10,000 sat pay | Sixteen wait behind the wallet's own splice, and it force-closes |
| --- | --- | --- |
| **Each pays** (kept) | 12 fees | The hub opens 16 channels for 32,000 sat, and gains 27,513 |
| One that joins a splice and fits pays nothing ([patch](free-riders.patch)) | 2 fees | The hub opens 16 channels for 2,000 sat, and loses 2,487 |

We first chose the waiver, on the wrong guess that a push which joins a splice costs the hub nothing. But the fee is fixed when the payment is collected, and the splice may never come. Each debt then gets a channel of its own ([coda-4](bugs/coda-4-sixteen-channels-for-one-fee.md)).
Another try must first pay all of a peer's debts by one channel, and count its cost toward the limit on the hub's losses. It must also show the wallet the waived price ([coda-5](bugs/coda-5-a-free-payment-is-refused-for-its-fee.md)). We have built neither.

## What testing found

- A phone that sleeps through a splice's confirmations is woken by its next payment, while that splice is still open. It would have got a second channel. The payment now waits for the lock.
- The simulator's new corner found an older fault. First payments to a phone with no claim window are parked while their shard borrows from the limit on strangers, and the seller did not count parked ones as paying for a channel. Three paid for the same one, and a fourth was refused for good.
- That fix changed an old seed's course, and it found a loss. A restored hub matches a payee's claim with a payer's HTLC by amount, and allowed only for a forwarding fee between them. A first payment of 26,710 sat with a fee of 2,000 went back to its payer.
- Allowing for the opening fee in every match was itself a loss: the larger part of an ordinary payment took the claim of the smaller, which then fitted nothing. Such a match is now a guess, and leaves the claim free for an HTLC that fits.
- That guess allowed twice the opening fee at the present feerate, so it missed a payment of 50,000 sat that had been priced at 50 sat/vB, once fees had fallen. The old feerate is lost with the disk. So the guess now allows any fee, but only on a channel that the backup lacks or shows as unpaid. On such a channel it can also collect a second payer's larger HTLC with the same hash, as it can for a routing peer's claim.
- An order's payment was the first hash to arrive that was complete. A thief sent half of a bogus payment, then a real one, and the other half while that was on offer. The hub answered the bogus HTLCs with the real preimage, refunded the real ones, and still pushed 396,000 sat. The payment that is complete first now stays the order's.
- A debt that outlived the simulator's last close looked like a loss. The phone had only just come back, and the hub was waiting out its minute between tries.
- A restored hub at first repaid no push at all, for fear of paying twice. But a close of the funding that its backup has shows that there was no splice, so it now repays then.

The simulator's rules were checked by breaking the node:

| The node | Seeds that fail |
| --- | --- |
| Repays a push that has locked | 7 of 9 |
| Calls the invoice paid when the hub collects | 9 of 9 |
| Forgets a push whose splice has failed | 3 of 36 |
| Tells a phone that asks again that nothing was collected | 8 of 36 |
