# The shard's table and services

## The problem

At 3576d47a `shard` had 229 methods and 45 fields. It walked its list of channels in 27 places, several of them at every block. With a million
channels a block that concerned none cost 1,560 ms of CPU, and no channel could ever be left on disk. Selling channels, holding payments, shedding load
and keeping backups were all methods of the same type, so each could reach the state of every other.

## Which channels a block visits

| Option | Verdict |
| --- | --- |
| Each channel computes the height of its next deadline | Not built. That is a second list of deadlines beside the code that acts on them. An earlier prototype did it, and missed one |
| Compute `Due` at every save | Not built. A payment saves its channels several times, and would update three maps each time |
| A used channel is active until the next block, and computes `Due` then. Anything under way means every block | **Chosen.** A payment pays for one flag. The only height in a `Due` comes from the function that acts on it |

The price is that a channel with one HTLC is visited at every block, however far off its expiry is. There are only as many of those as payments in flight.

For fees we wanted a band of estimates within which a channel can sleep. But `nextRate` is not monotonic in the estimate, since it depends on what the opener can
afford, so a band would have been a second copy of that function. `Due` holds the very estimate that was found good instead. Any change visits the online channels, and never the offline ones.

An idle channel stays in the indexes while it is active, so waking it changes no map. Two channels that claim one funding outpoint cannot both be indexed, so the second stays active.

Measured in the rig with its checks off, in three runs each on a busy host. Each commit is compared with its parent.

| | Before the table | With it (3f923ecb) | With services too (f604be69) |
| --- | --- | --- | --- |
| An empty block, with 4,000 offline channels | 4.2 to 5.9 ms | 27 to 36 us | 32 to 80 us; its parent 25 to 54 |
| Allocations for one payment between two phones, in all three nodes and the rig | 758 | 758 | 758 |

The time for a payment varied twofold between runs of one program, so it shows nothing either way. On a quiet host, the first wave of `restart-storm.toml` at full size
cost the hub 1,873 to 2,137 us a payment at 3576d47a, and 1,867 to 1,978 us at 2e1cb0b8, in three alternating runs each. That commit has other changes too.

### The check

The rig and the simulator give each skipped channel the block after all. It must not ask to be advanced, raise an event, send a message or change its `Due`. We removed
each rule in turn, and counted the simulator's failures by that check in the same 40 seeds. Four of them ended early, on an unrelated fault of the simulator.

| Removed | Seeds that failed the check |
| --- | --- |
| Nothing | 0 |
| HTLCs keep a channel active | 24 |
| A new estimate wakes an online channel | 14 |
| An unconfirmed or unpaid zero-conf channel stays active | 6 |
| A spend of its funding wakes it | 5 |
| Its height wakes it | 4 |

The rule for deep reorgs was tried in the rig: without it `TestOnlyAReorgOfItsFundingConcernsAnIdleChannel` fails the same check.

## Services

`shard` had 105 methods after this change, and 57 once the search for lost channels and payments had become services too.

The seller and buyer of channels became a package, which sees the shard through an interface of ten methods. Parking, waking and throttling are on a payment's path, and keep
their state inside the shard's record of each peer or channel. In packages of their own they would each need a map by peer, and so a look-up for each payment. They are types in
the shard's package instead. They share a `host`, which has no service's state, and are given any other service by name.

Calls, peer messages and posted events are registered by type. Letters and channel events are not: they are sealed interfaces, and the linter fails a switch that lacks a case. A registry would turn that into an error at run time.

The tour that advises peers of their ration used to walk all channels four times a second. It now walks the connected peers.

[Offline channels](offline-channels.md) have since been moved to disk.

## Recovery as a package

By 0.5.0, 27 of the shard's files were about lost channels, doubted payments, receipts and peer storage, and each could reach all of the shard through the `host`. They are now `recovery/channels`.
It sees the shard through an interface of 18 methods, and the shard calls one `Service`. Its notes on a peer and on a channel are values inside the shard's own records, so a payment makes no look-up for them.

We considered a third package for the table, which both would import. Every service's notes on a peer would then have had to be exported. The interface's price is a copy of each list that it returns, which no payment asks for.

The move changed only the names of types in the stored schema, and the simulator's traces of 62 seeds were the same before and after. Most of those seeds were from the corners that lose disks.
`shard/doubt.go` stayed, since it decides how an ordinary forward ends.
