# A history of forwards, and the treasury

A trial of the hub as a wallet provider would use it found that a forwarded payment left no trace of its hash, and that nothing showed which channels were idle.
The history had to cost a payment under 5%, stay bounded at 20,000 payments a second, and slow no failover, copy or move.

## Where the history lives

| Option | Verdict |
| --- | --- |
| Rows in the shard's store, with indexes by hash and channel | Exact and simple. But at 20,000 a second it adds 5 billion keys a day to what every copy, move and backup carries |
| The leader writes a local file after the gate | It adds nothing to the records. But there is one copy, so a machine that is down hides its forwards, and a crash between the commit and the write loses some for good |
| Each step's forwards ride in its record under one key, and every replica archives them | **Chosen.** The store holds one batch. The price is larger records, and the disk of every replica |

Only the third was built, so the verdicts on the others are reasoned, not measured. The same goes for using pebble as the archive: it would compact three random keys
for each forward on each replica, and expiry would rewrite data. Segment files with a hash table each are written once and deleted whole.

Batches are chained by time, not numbered. A shard that is restored from a backup would use its numbers again, and an archive would then hide the gap. Times also tell
the operator directly what is missing. A hub of one machine applies a record before it is flushed, so there the batch waits at the gate.

Entries name channels and not peers, which saves 66 bytes each. A search by customer first asks for that customer's channels.

## What it costs

These are three alternating pairs of 14e0c906 and its parent, on `saturate.toml` at `--scale 0.0014` for 16 s without its settlement. The hub's three machines shared one core, with AVX-512 IFMA, on a very busy host.

| For each payment | Before | After |
| --- | --- | --- |
| Hub CPU, us | 400 / 356 / 324 | 317 / 423 / 336 |
| Bytes of records on a replica | 819 / 823 / 823 | 935 / 934 / 937 |
| Allocations | 55.9 / 56.4 / 56.3 | 58.5 / 58.4 / 58.6 |

**The CPU ratios are 0.79, 1.19 and 1.04, so these pairs cannot resolve 5%.** In a profile of a like run, writing the batches took 0.4% of the hub's samples, the tap 0.5% and the archive 0.6%. That is 12 of 845
samples, and leaves out the channels' totals and the cost of replicating 14% more bytes.

`BenchmarkArchive` takes 0.7 us and 87 bytes to archive and index a forward. Among two million, it finds a hash in 0.9 ms. A page for a channel that is in every frame takes 38 ms.
A search by hash reads one bucket of every segment, so it slows in proportion to the archive. A full archive on a cold disk has not been timed.

## Channel totals

Each channel has one small row, rewritten with each payment that it counts. Adding them up later from the batches would spare those bytes, but batches expire and stay behind in a move, and the totals
are meant for the accounts. The letter that settles the incoming HTLC now carries the amount and the fee, so that the payer's channel can count them.

An evicted channel keeps its balance and two times in memory, and takes 176 bytes in all. Without those, `channels --idle` would decode every offline channel within one step.

## Treasury rules

The rules only queue ordinary splices, so the wallet, the fee limits and the settlement need nothing new. Three things about reclaims were not obvious:

- A queued splice-out keeps its money from payments. A customer who came back would fail to receive, so any offer cancels a queued reclaim.
- A channel with a request stays in memory. A hub may have half a million idle ones, so only about 150 are queued at a time.
- Most idle phones will never answer. One that has missed three settlements is left alone until it connects.

Reclaiming is off by default, because it lowers what a customer can receive.

Wakes for a refund and for a close first shared one rate limit. A close just after a failed refund then raised none, so the limit now applies only to payments.

## Stuck payments, the report and cold funds

**The age of an HTLC** is kept only in memory. Storing it would add about five bytes to the 486 that a payment's HTLC rows send to each follower, for a question that is asked of one payment in millions. After a failover the list says "older than" instead.
The HTLCs in flight ride on `ListForwards`, and not on a method of their own, so that the right to see who pays whom stays one right, and `spliced forwards HASH` no longer says that a stuck payment does not exist.

**The report** adds up the export. Running totals would answer at once, but would be a second set of books that could disagree with the first. The test is that the net equals what the hub's two accounts have gained. The page reads it only on a click, since it takes as long as an export.

**Allowed addresses** are checked as an obstacle of the keyed call, and not while its request is parsed. A repeat of a withdrawal that was made before the list changed must still get its answer, or the caller would take it as not made.

**The sweep** is an ordinary withdrawal, made by the machine that leads the control group under a key with the block's height. Inside the group it would be atomic with the reading of the balance, but would need its own copy of every check on a stale or unread wallet. The race that is left can only send a little more to the operator's own address.

**Prices** change by `spliced reload`, and certificates by themselves. A command cannot serve for certificates: once the old one has expired, or a self-signed one is replaced, the client can no longer connect. Watching the settings could take up half of an edit, and has nobody to show an error to. SIGHUP stops a node, as the manual has promised.
Starting each group anew would have been less code than `shard/prices.go`, but makes every peer reconnect.

**The last backup's time** is in memory, on the machine that sent it. Prometheus remembers it across a restart, so the node need not.

A tester found two faults in the first version. Only `init` carries the trampoline's price, so a phone that stayed connected quoted the old one for good. The hub now tells connected phones. Having them all reconnect also worked, and would reach 0.5.0's too, but costs as much as a failover.
And the sweep asked for the whole surplus under a fee limit that pays for 14 inputs, so a surplus in 46 coins never left. It now halves the amount until the fee fits.
