# Keys on invoices, narrowed lists, and pruning

Only the chosen option of each was built.

## An invoice that is safe to ask for twice

A keysend's preimage is made from its key and the seed, so a repeat is the same payment. The same for invoices was the first idea, and is unsafe. A node restored from
its seed, whose shop counts its orders from 1 again, would issue an invoice whose preimage the hub has already seen. The hub could then keep the payment.

So the preimage stays random, and an index leads from the key to the hash. They belong to different shards, which would take two records and a repair for a crash between them.
Instead preimages are drawn until the hash falls on the key's shard: 48 hashes on average, a few microseconds, and one record.

Invoices' keys are apart from the others, or the invoice token could use up the key of tomorrow's withdrawal.

## Lists

Rows are keyed by time, so a span costs nothing. An index for each status would add two writes to every change of a payment, to speed up a rare read. So a status or an
external id is found by looking, at up to 1,000 rows a shard for each page. That bounds the wait of the payments behind it, and a page may be empty.

## Pruning

What must outlive a pruned payment:

| | Why | Bytes |
| --- | --- | --- |
| A mark on its hash, if it succeeded | A late repeat of a keysend would pay again | 35 |
| Its key's binding | Another request under that key would be taken as new | 33 and the key |
| Its day's sums | The export reconciles from the first entry, and no entry may be made up to close a gap | Shared |

`TestPruningKeepsTheSumsAndWhatIsUnfinished` stores 1,631 bytes for a keysend at its two ends together, and 66 once pruned. A shard that has never pruned skips the
look for the mark, so paying costs what it did. An invoice's text was in its record, its row and two events; it is now in the record alone, and a list or stream reads it from there.

## Streams for curl

Connect's streams put a binary head on each message, so a `curl` example needed `printf` and printed rubbish between the messages. A hundred lines that take the heads off
were judged worth more than a paragraph that explains them.
