# The payment path, for 0.7

## The problem

In `rush.toml` at full size and `load` 1.9, a payment cost the hub 359 us. The shard, the channel, the switch, mail and commitments' hashing took about 105 of that, and the curve 72. The aim was a third less of the first.

We charged each sample of that profile to the nearest function of ours, and counted keys and visits in a small run. No function of the 105 had over 4 us. A payment makes 5.0 visits, to a channel of 5.7 kB with 3.5 HTLCs on average.

| Keys for a payment | |
| --- | --- |
| Adding, ending and deleting two HTLCs | 8.3 |
| Mail: two letters, their deletions and the counters at both ends. This is reckoned for 48 shards, since six gave 1.9 | About 6 |
| Signatures, revocations and the counts | 4.1 |
| The clearing of two slots | 1.5 to 2 |
| Two channels' activity | 1.7 |
| Penalty history | 1.0 |
| Each Step's forwards and sums | 0.6 |

## What changed

*Was* is the cost in that profile of what the change is aimed at, so it bounds the gain. The host was never quiet, and its cores are not those of the profile.

| Change | Was, us | Evidence by itself |
| --- | --- | --- |
| **A Step's mail in one row** | About 5 in the store, and 0.8 in mail | A Step with mail for several groups writes one key and later deletes it, for three to four keys for each group |
| **A commitment's hashes two at a time** | 12 | `BenchmarkHashing` with 1, 3 and 8 HTLCs: 1.76, 3.27 and 7.21 us to 1.46, 2.55 and 5.67. With none, 0.76 to 0.79 |
| **Combs aligned to cache lines, and a wider table of G** | 4.3 of misses, and 8.5 of additions | `BenchmarkRecurringKeys` on AVX2: 9.0, 9.3 and 9.2 us to 8.0, 8.6 and 8.6 |
| **Flat tables** for channels, links, admitted payments and clearing rows | 5.5 | One dependent load for a lookup, where there were four to six |
| **Loading a channel again before it goes on from a check,** and not after | About 4.5 of scattered misses | It loads the same bytes as before |
| **A changed allowance in a row of its own** | 2.2, and 88 of 1,399 bytes | A row of 12 bytes for one of 984, 0.09 times a payment |
| The fee floor in that row too | 0.5% of the lab's peers | Phones had written their slow state 0.17 times a payment, 0.12 of them for this |
| **Checking signatures without a coroutine** | 2.7, and most of another 4 | None that this host could resolve. `BenchmarkVisits` took 101, 92 and 86 us for 95, 102 and 95 |
| Whether a peer is negotiating a splice, noted at each saving | 0.9 in a run past capacity | A shard that is behind no longer loads the channels that it will not read |
| An HTLC of 320 bytes, for 328 | 2.6 | A pass reads two cache lines of each, where it read three of most |
| Events and receipts in reused memory | 0.6 | 360 bytes and 1.7 allocations less |

**Mail.** With 48 shards, two of them exchange a few letters a second, so nothing was shared: each letter had its row, its deletion and two writes of counters. A joint row is a bundle like any other, with a heading before each link's letters.
So migrations and the readers of stored letters needed no change. Counters only grow, so a reader takes the highest, and a row that waits for a stopped group holds no other back.
An override lowers the expected number, so a heading names its era. Without that rule both tests of overrides fail. A Step with one link writes as before, so a quiet node has no flush more.

**Combs.** Go puts a header of 8 bytes before an object of over 512 that has pointers. So every entry of a comb lay across two cache lines, and only the first was asked for ahead.
The table of G has windows of 15 bits once a process has checked 65,536 signatures. That is 18 additions for 24, and 9 MB. Phones never make it.

**Checks.** A channel must not revoke before the check, so it had waited in a coroutine. That stack was 3.7 kB deep at the wait and 7 while hashing, and each waiting channel had its own. The profile showed it as samples on the instruction after each of twelve returns.
Now `BeginReceive` queues the check and returns, the shard stops reading that peer, and `EndCheck` does the rest after one wait for all. The order of events is the same. Saving a channel in between is a panic, and a verdict that is read too early is a refusal.
Channels with BOLT 3's derived keys still wait in a coroutine for those keys.

**Hashes.** [This trial](cheaper-signatures.md#what-failed) had gained nothing on Sapphire Rapids. On Zen 5 two hashes take 0.67 times as long side by side. HTLCs are now also sorted by amount before they are laid out, since each comparison had copied 400 bytes.

## What failed

| Trial | Result |
| --- | --- |
| Montgomery multiplication in assembly | 78 to 82 ns for 73 to 79. The chain of carries is the limit, and not the compiler |
| The slow state's digest in AVX2, with keys that all types share | 233 and 206 ns for 320 and 216. Too little for a second implementation |
| Loading all of a shard's services at the start of a Step, from a list of 7 kB | On the lab's peers the loading took 1.5 s of 74, and the services got 0.8 faster. What is left in them is cold code |

## What stands in the way

**The aim of a third is missed.** The changes above are aimed at about 45 us, and we expect them to gain about half of that. Only runs at full size can say.

| What is left, in that profile | us | Why it stays |
| --- | --- | --- |
| Additions and doublings on the curve | 42 | They are what the signatures need. Combs of 7 teeth would save 2 us for 140 MB on each machine |
| Loading a channel, and the digest of its slow state | 8 | A third of the channel is read only by the digest. Skipping that would need every change to say so, and one that forgot would lose money |
| Passes over a channel's HTLCs | About 8 | A visit has 3.5 on average and 5% have over 15, so the cost is in reaching them. Running totals would not spare the first pass |
| Fifteen checks in each Advance | 9 | None is over 0.7 |
| The keys of HTLCs | About 7 | Writing an HTLC's end over its addition saves two keys and costs 110 bytes, which is about even |

**The collector.** A channel is one object with about a hundred pointers, most of them into itself. All marking took 5 us a payment in that profile, and we reckon channels at a quarter of it, so we did not rebuild them.
This part still makes about 4 kB of garbage: 1.2 of messages to peers, 0.7 of HTLCs, 1.3 of letters and 0.6 of onions. Reusing the messages would save under 1 us, and was not built.

**Full onions, and every amount above dust.** One small run had the same profile, but for an onion's ECDH, which was about 7% of the hub. Its factor is the node's key and its point is new each time, so no table serves it. We changed nothing for that case.
