# Operator and wallet interfaces

The aim was a product that installs in ten minutes, at no cost to the payment path.

## Tokens

Three token files would have to be copied to every machine and by `cluster add`, and could differ between machines. Macaroons
would be a second format to explain. We derive the invoice and read-only tokens from the admin token with an HMAC. The price is
that one cannot be revoked without the others. The read-only scope goes by a method's verb, so a new method with another verb
is closed to it.

## Counting forwards

| Option | Why not |
| --- | --- |
| An event for each forward | An allocation and a pass through the gate, 50,000 times a second |
| Prometheus counters | All the shards would write to the same cache lines, and the page needs every machine's numbers |
| The start time in the stored origin | 8 more bytes in each record, and a new stored format |

Each shard has a meter with its own lock: 29 ns and no allocation for a payment (`BenchmarkForwarded`), plus an insert and a delete
in a map of start times. A scrape reads this machine's meters. The page asks each shard's leader, so it covers the whole node. A phone has no
meter, because the lab runs thousands in one process. The counts are taken before the gate, so a lost leader may count a payment twice.

## The page

The server renders it with `html/template`, which escapes the text that peers send. A settlement of 300 members renders in 7 ms
(`BenchmarkBodyOf300Members`). Nothing on it lists channels, so its cost does not grow with them; it was not timed at 50,000.
The test uses Chromium's `--dump-dom`, which needs no driver library.

## The wallet package

A typed wrapper would have repeated the API's parsing, views and errors. The package serves the real API over in-memory pipes
instead, so a wallet gets each new method and the same errors as a remote caller.
