# Deciding a sale when the payment comes

[Five bugs of 0.5.0](bugs/sales-decided-too-early.md) had one cause. One end acted on what had been true when the invoice was made, or took the other end's silence for an answer.
The rule now is that whoever is about to spend, refuse or stop first hears from the end that knows. Of the options below only the chosen ones were built.

## The hub asks before it funds

| Option | Verdict |
| --- | --- |
| The wallet refuses `open_channel` unless some invoice that ordered from that hub is open | It misses the usual case: a user who edits the amount has cancelled one invoice and has another open |
| `open_channel` names the payment hash | A probe then gets `unknown_next_peer`, which tells a probing payer that there is no route. A wrong secret still costs a channel |
| The hub shows the parts, in an `arrival_offer` with no channel | Chosen. The wallet already judges such offers, and its failures reach the payer as its own. A wallet of 0.5.0 finds no such channel and asks for HTLCs, so nothing is negotiated |

It costs a first payment one round trip. Wallets of 0.5.0 and other implementations are not protected, and stay under the bounds for strangers.

A yes has to bind the wallet, or the race only gets shorter. So the invoice stores until when it is awaited, and neither expires nor can be cancelled before then. The first version had no way to end that early, and an existing test
found an invoice that could not be cancelled after its hub had run out of coins. The hub now sends `arrival_result` when it gives up.

Many tests made an unpaid channel by paying a wrong hash, which no longer opens one. Their phones now agree to any opening, as a hostile one would. The simulator makes its unpaid channels with hold invoices that are cancelled.

## An order to fall back on

[Standing orders](a-standing-policy.md) have since replaced these.

| Option | Verdict |
| --- | --- |
| Every invoice with `buy_channel` names only an order | The payee would pay every forwarding fee, no invoice could outlast 70 minutes, and none could be made offline |
| The hub offers a splice for any forward that does not fit | This is the whole cure, with no order and no time limit. But the hub cannot see a payment's total, and a forward that names a channel would be collected by the code for orders, which the recovery of a restored hub does not expect |
| The invoice names the channel, and then an order at 1 msat more | Built first, since it used only existing paths. It was replaced, for the reasons below |
| The invoice names the channel, the order names the payment hash, and the hub diverts that hash | Not built. The invoice would stay payable after its order had expired or been lost, which is better. But a forward that names a channel would be collected for a push, as in the second row |
| The invoice names only an order, which stands for the channel while that has room | Chosen |

Two hints left the choice to the payer, who cannot know which is right. I had assumed that every payer tries the cheaper one first. Four faults followed, all found on the running programs:

- lnd merges the channels between two nodes and pays the highest fee, so it always took the order. Both payer and payee paid a forwarding fee. After a patch that counted the payer's, the payee still paid any rise in the hub's fee.
- A payer that splits sent one part by each hint, or never saw the second. The order waited for parts that had gone over the channel, and the payment failed after 60 s.
- A sleeping phone was waited for and woken once for each hint.
- A hub of 0.5.0 took the order for an ordinary one. It charged both fees, and its 64 places for a wallet filled, so that a needed order was refused. Another seller would have opened a channel.

With one hint only the hub chooses, and it knows the room. The order stores the channel for which it stands. That channel's policy is checked as for any forward, so the payee never owes a forwarding fee.
A part goes on at once if there is room for all that the payee does not hold yet, so ordinary payments do not use the orders' bounded places, and are not refused for the jamming quota.
The wallet asks only a hub that sets a feature bit. That removed the wallet's own count of fallbacks, the hub's guess at which orders were such, and the patch for lnd.

The simulator's corner `fallbacks` then found that a part which waited for a sleeping phone failed for good if its channel closed meanwhile, though the order would have opened another (seed 29). That refusal is now retryable.

The design has three costs. The invoice depends on its order, so one that would outlast that gets none, and a shard that is overridden to before the order cannot forward to it. An order waits for all its parts, so an invoice
that names a second peer gets none. And if the room goes between two parts of one payment, that try fails after the payee's 60 s, and the next is spliced in.

So provider-1 is narrowed, to invoices that got no order. Fallbacks may take only half of the places for orders, since a shop's invoices would otherwise leave none for a purchase that it needs.
The first version showed the fallback's price as `opening_fee_msat`, which would have had existing apps announce a fee on every invoice.

## Waiting for the hub

A first payment has no channel or HTLC for a wait to look at, so it is now one of the node's [open duties](open-duties.md). The hub's question says that a payment is coming. Its absence is known only by time, as in `WaitUnneeded`.

The first payments of a run wait as calls, and not among the parked payments. A trampoline payment needs the hub's price before it has any HTLC to park.

## The reserve of a sold channel

With no reserve, a user who has spent everything could try a revoked commitment for nothing, and no HTLC toward it could be bonded. BOLT 2 also has the reserve cover the dust limit, which 0.5.0 enforces. So only its size changes:
at most a tenth of the first payment, and no less than the 1,100 sat that any channel of up to 110,000 sat already has. Of 4,000 sat, 900 can now be spent. With the default prices, first payments from about 28,000 sat keep the reserve that they had.

Bonded HTLCs are held to half of their payee's own reserve, so they shrink with it, and no delay changes. The simulator's rule for them failed at once, because it had taken both reserves from `open_channel`. They had always been equal. It now reads `accept_channel` too.
