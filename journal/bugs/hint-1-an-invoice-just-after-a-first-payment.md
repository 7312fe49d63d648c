# hint-1: an invoice that is made just after a first payment can never be paid

Rank 3. **Found by** the outside check, which failed once on a starved host: a payment to a newcomer was refused for good, as `no_route`. That record was not kept. The model that ran it found this cause by reading, and a test then showed it.
So it is not proved to be that run's cause.

**Cause.** A hub sends its fees only once the channel is paid for, so that no invoice names a channel that carries nothing. The phone sees its first invoice paid one round trip earlier, or much earlier if it is killed then.
An invoice made in between had no route hint, and only a warning said so.

**Fix** (`node/invoice.go`). While the HTLC that pays for the channel is claimed and unfinished, and no other channel gives a hint, `CreateInvoice` is `unavailable`. The hub's fees come before that HTLC's end.
That also keeps a second `buy_channel` invoice from ordering a channel that it does not need.

**Rejected.** Sending the fees with the HTLC. If the phone then fails it, its invoices name an unpaid channel, which is wallet-9 again.

**Cost.** One retry, in a window that used to give a dead invoice.

**Test.** `TestAnInvoiceJustAfterAFirstPaymentNamesItsChannelOrIsRefused`, which fails without it.
