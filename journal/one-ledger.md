# One ledger for the history, the total and the export

## The problem

Nine bugs of 0.6.0 were differences between three sums of a wallet's money. The export is booked by double entry and checked against the coins and commitments.
The history had its own arithmetic for each kind of entry, and the total its own idea of an HTLC. Nothing compared the three.

## What we did

`books.ReadWallet` runs the export's own code over the rows on chain and the postings. `timeline` gives each row to one entry, and an entry's change is the sum of its rows.
Requests and channels only name entries, and estimate those that are pending. So a row that nobody foresaw gets an entry, where it used to get none.

Payments and invoices are too many to book for each page, and each is its own row. The hard part is their corrections. A posting says that a payment was owed, lost or regained,
and the splice or opening that makes it good names no hash. `clearing` sets those against each other, and what is left goes to the close of the posting's channel.
For that it must know how far each payment's entry already differs from its row, which a small index of amended rows says.

| Option | Why not |
| --- | --- |
| Run the whole export for each page | It reads every payment, and waits or fails while the groups are at different blocks. The history must answer offline and while the phone catches up |
| Put each posting on the entry of its hash | An invoice that was reversed and repaid looks like one whose dust was lost, so one of them would be wrong. And a receipt that has succeeded would change |
| Look up the invoices that the postings name, with no index | A close that undoes receipts books one loss for the channel, with no hashes |
| A last entry for the difference | It would always add up, and so check nothing |

These were judged by reading, and not built.

The total now takes an HTLC as the books do: paid once its preimage is known, and else in flight until it has an outcome, on chain or off.
It is read at one cut of the wallet and the shard. We first planned to have each side list the moves that it had counted, which needs a case for each kind of move.
Money passes between the two groups only by letters and blocks, so equal counts of those cover all kinds but one. An opening is in the shard before any letter moves its coins, and is left out until the wallet has sent it.

## The check

Every simulation compares the three sums of each honest phone before its channels are closed and at its end, unless the history says that something is pending.
In its first 80 seeds it compared 471 times, skipped 50, and found one difference. A restored phone's close had ended, and the peer's word then gave it another output to claim.
The total had that, while the history still called the close `succeeded`. It is now pending again.
The next 300 seeds compared 1,714 times, and found one more: a channel that waited for its close had lost 48 msat from the total already.

## What is left

- A loss or gain on an open channel whose payment has been pruned is in no entry.
- A hub has no history, and its balance is still read at several moments.
