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

## The first test of the page

It counted three payments on a hub of three machines. The counts live in a leader's memory, so any election on a busy host would
have made them short. The exact counts are now tested on one machine, and the probes on three.

## Following the manual from the start

We installed from the README, followed the walk-through, used a devnet by hand with six phones, and built the example in a module of
its own. The walk-through takes 8 s as a script. This was in the way:

| What happened | What we did |
| --- | --- |
| `spliced -d hub info` on a cluster's parent folder said to run `init`, which then refuses | It names `hub/machine0` |
| Arguments could have spaces around them, but `--sat-per-vbyte " 20 "` and `--expiry " 1h "` could not | Every argument but a description is trimmed in one place |
| Nothing said which build an archive held | `--version`. The archive is built from a clone, since Go stamps no commit into a build of `git archive` |
| `spliced_settlements_total` showed 5 broadcasts after 3 | The observer hears every change of a settlement, not only of its status. Only the ends are counted now |
| A JSON log gave a peer's id as a list of 33 numbers | The handler spells out whatever has a `String` method |
| The walk-through made Bob's invoice as soon as his channel was open, which can be before he has the route hint (seen by reading, not in a run) | It waits for the hint |
| The demo passed from the archive and from a clone at a load average near 90 on 32 cores. Held to 2 shared cores at a load near 200, it passed its audit and failed its latency limit: p99 of 1,380 ms against 1,000, with the hub waiting 94 s for a core | The limit stays. The README says so, and CI installs both ways without running the demo |

We also saved a settings file and two workloads in 28 ways each. None was misread, and 18 of each read the same as the original. The
other ten are refused: a missing or wrong value, a number in quotes, a bare carriage return, a code fence and a no-break space. Two
messages about settings were poor. The decoder called a no-break space `Â`, after its first byte, and named a Go struct field. A
workload in UTF-16, as Windows PowerShell writes it, was refused although a settings file was not. All three are mended.

Left as it is: a `bitcoin:` URI is refused, as an address and as an invoice.
