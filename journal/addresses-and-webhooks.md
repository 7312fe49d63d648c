# Lightning addresses, URIs and webhooks

A model that tried the node as a wallet provider would found that `pay` refused `user@host` and `bitcoin:` URIs, that an invoice could not have a description hash,
and that there were no webhooks or signed messages. The options below were reasoned about. Only the chosen ones were built, and none was timed.

## Paying an address once

`PayInvoice` is safe to repeat because a hash is never paid twice. An address gives a new hash whenever it is asked.

| Option | Verdict |
| --- | --- |
| The CLI or the app fetches the invoice, and calls `PayInvoice` | The hub would fetch nothing, but every client would need durable storage of its own. `spliced pay --key` would pay twice |
| A new table from keys to invoices | It needs its own rules for moves and backups |
| Store the invoice where a keysend stores its salt | Chosen. The first write of a key already wins, is replicated and moves with its slot. The price is the invoice's bytes, which pruning does not free |

That alone breaks the promise that a refusal binds. One call waits for a slow server, its retry finds the server down and says that nothing has moved, and then the first pays.
So storing the invoice is itself a keyed request, and a failed fetch counts as a refusal of the key.

The call then has two counts of refusals, the key's and the hash's, but only one [attempt token](attempt-tokens.md). Both counts leap to the clock's second, so a token from a failed
fetch would pass for that of a payment which failed in the same second. One high bit now says which count a token names.

The text of LUD-06 that we read requires the invoice to have the metadata's hash. We refuse a wrong hash but accept a plain description: the same server chooses both
the metadata and the invoice, so the hash does not protect the payer's money, and some nodes cannot set it.

## Not fetching from the hub's own network

Checking a name's addresses before the request fails against a DNS server that answers differently the second time. The check is therefore in the dialer, on the address being connected to.
A switch that allowed all private networks, on regtest for example, would have left the default untested by the real programs. A list of hosts serves tests and providers alike.

## URIs

One `Pay` method for anything was rejected. Its request would not say how much it spends or from where, so a token that may only pay invoices could withdraw coins. A fallback
to the chain after an unclear failure could also pay twice. The existing methods take URIs instead, and only the CLI chooses among them, from the text alone.

## Webhooks

| Option | Verdict |
| --- | --- |
| An outbox row for each event and webhook | It loses nothing however long the endpoint is down, but adds a write to each payment, and a dead endpoint fills the disk |
| URLs in each machine's settings, with a cursor in a file | Every machine would send every event, or a lost disk would lose the cursor |
| A reader of the event stream, with its cursor in the control group | Chosen. It costs one small write a second while events flow. An endpoint that is 100,000 events behind on a shard is told of a gap |

The sender runs where the control group leads, and each leader takes a new lease. A deposed sender may post for another second, until its save is refused. That is harmless,
because both senders go in order from a saved cursor, so the first copy of each event still arrives in order. Stopping as soon as the machine's own view of the leader changed was rejected:
if that view were wrong, nobody would start the sender again.
