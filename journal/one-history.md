# One history for a wallet

**The problem.** An app had four lists, two of them oldest first. A payment had no description, a splice no address, and a deposit was dated by when the phone read its block. So each app kept a database, which no restore brought back.

## The options

| Option | For | Against |
| --- | --- | --- |
| A table of its own, written at each event | A page is one scan | It is a second copy of every status, needs a migration, and no one group knows both a wallet's transaction and the channel that it funds |
| Page through the export | It explains every coin already | It reads every payment, and has nothing that is pending or failed |
| Derive it at each read | No second copy, and 0.5.0's rows show with no migration | Receipts are in the order of their invoices, among unpaid ones |

Only the third was built. It stores what no row had: a note for each payment, a splice's script, a withdrawal's time, a block's time, and an index of receipts by time of payment.

- The note is a row of its own, since a payment's row is rewritten and logged at each status. It costs about the length of the invoice, once.
- The first read builds the index, 1,000 invoices a step. So a node that is never asked writes none, and there is no migration. A reader checks each entry against its invoice, so a stale one does no harm.
- The rows on chain are read whole for each page, because a transaction is told from a funding or a sweep only by other rows, and the store scans only forward. A wallet has tens of them. A shop with tens of thousands of deposits would want an index there too. That was not timed.
- A hub is refused: its rows on chain are in the hundreds of thousands.

`go test ./phone -run TestMeasureAPageOfHistory -measure-history -v` times the first page of 20, on a loaded host, 501 times:

| Payments, and as many unpaid invoices | Median | p99 |
| --- | --- | --- |
| 20 | 9.5 ms | 10.3 ms |
| 20,000 | 9.9 ms | 15.3 ms |

The test that holds it together is that the entries' changes add up to the balance's total. The outside check applies that to every phone after its faults.

## Sending everything

`all` is a quote and no flag on `PayInvoice`. A key stands for an amount, and the amount of "all" is different at a retry. The quote bisects over the ordinary one, so it has no rule of its own about routes or fees.

A closing address is kept apart from `LocalScript`, which also takes a force-close's sweeps. The wallet bumps and counts those, so they stay its own. The books had to learn of it too, or they would have written the whole balance off as a fee. Tests on the rig cover it, and the simulator does not yet close to an address.

## Codes

No new code was added, since a caller of 0.5.0 may switch on the documented ones. No channel became `insufficient_funds` and an opening one `unavailable`, which keeps each as retryable as it was.
`outcome_unknown` just after a restore from a backup was left. The lost state had other balances, so that the invoice is unaffordable now does not show that it was not paid then.
