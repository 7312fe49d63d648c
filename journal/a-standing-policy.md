# Receiving under a standing policy

In 0.5.0 a purchase of room was decided when the invoice was made. So an invoice that bought had to have an amount, and ended within 70 minutes. [Fallback orders](deciding-at-arrival.md) covered only
an invoice that had room, for those 70 minutes. A trial of the wallet as a new provider found that a user could share no request that lasted an evening, and that two large payments left two channels for good.
Of the options below only the chosen ones were built, and none was timed.

## What an invoice names

| Option | Verdict |
| --- | --- |
| The channel, and the hub offers a splice for any forward that does not fit | A new user has no channel to name. It also puts a test on the path of every forward, and a restored hub does not expect a forward that names a channel to be collected for a push |
| An order for each invoice, which lasts as long as that | The hub stores a row for each unpaid invoice for up to a year, and no invoice can be made offline |
| One *standing order* for each wallet | Chosen. It is one row on disk, and has neither amount nor price |

A payment that names a standing order and fits is forwarded at the cost of one read. One that does not fit gets an ordinary order, which the hub makes itself at the price of that moment. The payee reads the
total from one part's onion and says whether it pays that price. From there on nothing is new: vetting, funding, pushes and their recovery are those of an order that a wallet has placed. Fallback orders were deleted.

The id is a MAC of the node id under the hub's seed. So it needs no index, and a hub that has lost the row gives the same id again when the wallet next connects.

### The hub cannot see a total

If it forwards the first parts of a payment and the last finds no room, the parts cannot meet: a push replaces the whole payment.

| Option | Verdict |
| --- | --- |
| Ask the payee about every payment | A round trip and a stored order for each payment that fits, which is nearly all |
| Let a payment be part HTLCs and part push | The invoice would be both paid and arriving, in the books and in each kind of restore |
| Write the amount into the id's low 12 bits | Chosen for invoices with an amount. The invoice shows the amount anyway, and a payer who changes the bits only delays its own payment |
| Have the payee fail the early parts with `mpp_timeout` once it has agreed to a price | Chosen for invoices with none. The payer sends them again, and they wait with the order |

## One rule for the fee

`mayKeep` in package `invoices` is the only place that says what a seller may keep. An invoice has its own limit or follows the policy, and the policy is read when the payment comes, so lowering it covers open invoices too.

My first plan stored the agreed fee in the invoice at the price question. With no amount, a hub that knows the payment secret could have asked about a large total and then kept that fee of a small payment.
So the question binds the payee to nothing, and each check is against the total in hand. The one exception is the time in which the hub funds a channel: the payee has then seen every part, and a lowered policy must not leave that channel unpaid.

The simulator's corner `policies` passed seeds 40 to 339. With the policy's limit taken out of `mayKeep`, or with a hub that ignores a refusal of its price, 3 of 8 seeds fail.

A dishonest hub can keep the whole limit of any payment, by saying that there is no room. It could do so under `buy_channel` as well. The share limit is there so that this is small for small payments.

## One channel

A second payment that did not fit opened a second channel, because a channel has one splice at a time.

| Option | Verdict |
| --- | --- |
| Hold its HTLCs until the first splice locks | The payer waits half an hour or more |
| Replace the pending splice with one that has both pushes | The first may confirm instead, so a queue is needed anyway |
| Collect it, and queue its push | Chosen. The queue is part of the channel's state, so a close hands each push over as it did the one |

The first version queued a push behind any request of the hub's. In 2 of 120 seeds of the simulator that request was itself waiting for a settlement, and the payment waited with it (seeds 48 and 104). In seed 61 of the next 260 it was waiting to join a splice of the peer's. Such a request now yields.

It has two costs. Each queued push takes three more blocks, where a second channel could be spent at once. And a small payment that finds no room while the spare room is still pending pays for a splice of its own.

A debt note proves a debt only if the channel closes on the note's funding. My first notes for queued pushes named the present funding, and were renewed at each lock. A test that lost the hub's disk meanwhile left them unpaid:
the earlier splice confirms all the same, and the channel closes on that. So the note names the pending splice's funding, and is renewed whenever that changes. If that splice never confirms, a restored hub only logs the debt.
Covering both takes [a note for each candidate](bugs/queue-1-a-restored-hub-leaves-a-queued-push-unpaid.md).

**queue-2, fixed.** The balance knew a push only from a splice's candidate, so its total lacked a queued one for three blocks for each splice ahead. The phone already keeps each collected payment's note in memory, and the total now adds those that no channel shows.
A first version left a payment out as soon as a repaying channel was proposed, though that channel counts only once it is mined. The debt of a closed channel is left out on purpose: only the hub's goodwill then pays it, and the total would otherwise be too high for good.

## The reserve

A review of the rules for bonds and penalties, by reading, found that the dust limit of 354 sat is as safe as 1,100: a cheat already chose 1,100 by making its first payment small, and bonds and quotas go by balances.
With no reserve a cheat would keep its anchor and forfeit nothing, and BOLT 2 forbids it. No HTLC is bonded against 354 sat. So a wallet asks for the small reserve by a feature bit, and a server, which gains more from bonded HTLCs, does not.
An open channel's reserve never changes, since its revoked commitments may hold HTLCs that were bonded against it.

## A first deposit

It opens an ordinary channel to the policy's hub, from the deposits alone. The first version let the wallet choose among the deposits, and a test found it leaving one out in place of change. A funding with no change cannot be bumped, so it now takes them all.
