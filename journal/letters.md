# What a forward costs between shards

## The problem

At c30e0fd a forward's letters took 290 of its 2,400 record bytes, with three shards, because the offer held the onion a third time.
A hub ships with 48 shards, and there it is worse. Nearly every forward crosses shards, and a Step seldom has two letters for one
link, so whatever is paid for each bundle or Step is paid for each payment. A heap profile put about 100 allocations a payment in the switch, mail,
shard and feed, and over a third of them in `Box.save`, which let a 16-byte struct escape, once for every busy link in every Step that wrote.

## The floor

Between two shards a forward must store which HTLC it came from (11 bytes) and the preimage with that name (43), and must allocate
two letters that outlive their Step. It now stores 149 bytes of keys and values, and allocates 5 times: two letters, two packets and the
preimage. Of the bytes, 48 are the two letters' keys, each written and deleted, and the rest above the floor are counters and the hour's total.

## Where the onion is stored

| Option | Verdict |
| --- | --- |
| In the letter, as it was | 375 bytes for the offer, and 1,475 with a full onion |
| Leave out only the onion, and rebuild it on a failover | About 110 bytes. Not built: once the onion is peeled again, all the other fields follow from it |
| **Store only the incoming HTLC's name** | 13 bytes. A new leader peels the onion that the channel stores anyway, and gets the same offer |
| Store no letter, and look for unanswered HTLCs after a failover | Rejected in [forwarding.md](forwarding.md): a refusal leaves no trace, so a repeat is not safe |

The letter keeps its number, so the mail's exactly-once rule is untouched. The hard case is a stub whose HTLC is gone. Either it was answered, so the
offer has arrived and the receiver will skip that number, or it ended on chain while the other shard was down, and must not be paid for. An empty letter is right in both.
The first version panicked if an unanswered HTLC had no stored onion. That would have stopped every leader of the shard in turn, so it now logs an error and
sends the empty letter. It cannot fail the HTLC, because the offer may have arrived.

The price is paid by a new leader: two curve operations, in one batch, for each offer that was in the mail. It was not timed. There are usually a few, and at
most 8,192 for each shard that is down.

A parked payment still stores its whole offer, since the payee's shard has no other copy. That is 19 bytes a payment on the workload below.

## What each change gained

`BenchmarkForward` in `internal/htlcswitch` forwards one payment between two shards, with a Step to itself at each turn. The onion's own 33 allocations of that time are taken out.

| After | Commit | Bytes stored | Allocations |
| --- | --- | --- | --- |
| Before | 8bfb06a | 540 | 47 |
| The stub; letters read in place, and keys and bundles made in reused room | b6949d5 | 180 | 12 |
| `Flush` visits only the links that were used or are due | 60f078a | 180 | 12 |
| The hour's forwards in a short flat record, filed when the hour ends or the table is read | b31f887 | 149 | 5 |

All 360 bytes of the first step are the stub's, and its allocations are the reuse's. With one link, the second shows nothing.

On a whole hub: `rush.toml` cut to 22 s at its peak and without splices, `--scale 0.15 --load 1.5 --hub-cores 3`, three machines, 48 shards, AVX-512 IFMA, an idle 8-core host.
Three runs each, in turn. These are the sampled profiles of the switch, mail, shard and feed alone, for each payment. They include the opening of 7,500 channels and all reconnections.

| | Allocations | kB allocated | CPU, us | Of that, mail |
| --- | --- | --- | --- | --- |
| Before | 99, 104, 103 | 7.0, 7.6, 7.2 | 54, 56, 52 | 23, 23, 19 |
| The first change | 56, 44, 49 | 5.5, 5.4, 4.9 | 48, 56, 47 | 20, 21, 16 |
| The other two, and the shard's reused lists and outbox (318c408) | 25, 24, 29 | 4.5, 4.0, 4.1 | 45, 36, 46 | 12, 10, 13 |

Only `Flush` changed in the mail between the last two rows, so it saves about 7 us. The whole hub went from 995, 1,026 and 1,006 us to 967, 940 and 957.

**The aim was half the CPU, and this is 0.78.** No function is left above 3 us. The largest are a map look-up and a channel's first touch in a Step, which suggests cache
misses; the host has no counters to show it. Fewer and fuller Steps would help more than leaner ones.

## What was not done, and wrong guesses

- One effect for all of a Step's socket writes would allocate as little as the outbox does. But the gate weighs its work by the count of effects, and a write must keep
  its place before a `Close`. So each write is still an effect, and they share one function that makes the next.
- Letters and packets could be cut from slabs. That lowers the count and not the work, and one letter for a shard that is down would pin a whole slab.
- The hourly row was thought to be free, at one write a Step. With many shards that is one a payment, and in CBOR it made more allocations than both letters now do.
- The test of these counts first failed under the race detector, which makes `sync.Pool` drop things. The box now encodes in its own room.
