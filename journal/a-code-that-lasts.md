# A Lightning address for a sleeping phone

Most payers can pay a Lightning address, but its server needs an invoice within seconds, and a phone is usually off. Only the chosen options were built.

| Who makes the invoice | Verdict |
| --- | --- |
| The hub, for itself, and it pays the phone later | The hub has custody |
| The phone, ahead of time | The amount is not known, and a stranger can use up the stock |
| The phone, when it has been woken | Chosen. The payer waits for a push notification, and the hub stores nothing |

The phone makes it inside its shard, and not through `CreateInvoice`. That needs no goroutine to watch for requests, makes a waiting request one of the duties that `HandleWake` sees, and runs on the virtual clock.

## What a stranger can do

Anybody who knows the address causes a wake, a signature and a row.

| It costs | The bound |
| --- | --- |
| The hub's memory | 4 requests for a wallet and 16,384 for a shard. Only a wallet whose standing order asks for requests gets any, and that is read without loading its channels |
| The phone's battery | One wake in 10 s, and 30 in any hour. The count is in memory, so a failover begins it again. A request every 2 s for two hours gave 60 wakes |
| The phone's disk and history | 16 unpaid invoices. They have no event and no row in a listing until they are paid, and are deleted when they expire |

With 16 unpaid, refusing the next would let a stranger shut out every payer for ten minutes with 16 requests. Withdrawing the oldest at once would let it cancel an honest payer's invoice before that is paid. So an invoice kept its place for a minute, until [bolts-18](bugs/bolts-18-an-addresss-invoice-is-cancelled-after-a-minute.md) made the row needless.
A flood that goes on still shuts payers out, and so does one that uses up the hour's wakes. Only the provider's proxy can tell the payers apart.

## The server

It has no state, and its token has one method. Names are files in a directory, so a provider's own program adds one by writing a file, with no reload and no second API to guard. The first request of LUD-06 wakes nobody, since wallets send it as soon as an address is typed.
So the range that it shows is the server's, and a wallet's narrower one is found only at the second.
