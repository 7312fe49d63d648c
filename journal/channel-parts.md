# A channel's parts and phases

## The problem

At 3576d47a `Channel` had 405 methods in 67 files. Its ten sub-types each held a pointer back to it, so any line could change
anything, and nothing showed what splicing or closing depended on. Its phase was an ordered integer, with pointers and flags beside it that meant something only at some values.

## The designs

| Design | Outcome |
| --- | --- |
| Values in, decisions out | Right for `risk` and `recovery`, which answer questions. Not built for splicing or closing: one message there signs, sends, raises events and drops candidates, and reads the results in between. The decisions would have been a second language for the same calls. |
| A package for each part, with direct pointers to the commitments and a `Host` interface for the rest | Chosen. The order of effects stays as it was, so each step could be checked exactly. |
| A phase for the negotiation of a close, as in eclair | Not built. A close can be wanted while the funding confirms, while HTLCs drain and while a splice is open, so that phase would have repeated the other two. |

Each part's stored fields moved into a struct of its own and kept their numbers. That costs 3 bytes for each struct in a row that payments do not write.
Eight fields that only a channel on chain uses left every other channel.

| Step | Methods of `Channel` |
| --- | --- |
| 3576d47a | 405 |
| After `risk`, `recovery`, `base` and `events` | 345 |
| `splicing` | 279 |
| `closing`, `fees`, `deadlines` and `pacing` | 188 |
| Phases; the session and the opening take their own methods | 154 |

## Beside raft and pebble

These are declared methods and fields, without tests or generated code. An embedded struct counts as one field.

| Type | Methods at 3576d47a | After | Fields at 3576d47a | After |
| --- | --- | --- | --- | --- |
| `channel.Channel` | 405, in 67 files | 154, in 38 | 23, and 32 stored | 23, and 25 stored |
| `shard.shard`, which has [its own entry](shard-table.md) | 229 | 57 | 45 | |
| `wallet.Wallet` | 166 | 166 | 27 | 27 |
| `core.raftGroup` | 140 | 143 | 33 | 34 |
| `replica.Host` | 129 | 133 | 34 | 35 |
| `commitments.State` | 124 | 122 | 18 | 18 |
| `splicing.Splicer` | | 99 | | 11 |
| `closing.Cooperative` | | 46 | | 10 |
| `channel.resolver` | 38 | 44 | 12 | 13 |
| `channel.Env` | 27 | 3 | 38 | 17, and 25 in `base.Node` |

| Theirs | Methods | Fields |
| --- | --- | --- |
| pebble 2.1.7: `DB` | 157, in 19 files | 34 |
| `Batch`, `Iterator` | 59, 57 | 3, 48 |
| raft 3.7.0: `raft` | 43, in 1 file | 32 |
| `raftLog` | 35 | 9 |

## How we know that nothing changed

The simulator is deterministic. For each of the four moves we ran `splicelab sim --seed N --trace` before and after, on seeds 1 to 40. The traces were identical,
apart from the closing summary line, which we left out, and the logged size of a copied group.

`workloads/speed/above-dust.toml --scale 0.1` ran six times on each of 0360d2fe and 399dd143, alternating, on a host whose load average was near 200. Other commits lie between those two.

| For one payment at the hub | Before | After |
| --- | --- | --- |
| Allocations | 60.0 to 62.7 | 59.7 to 61.6 |
| Record bytes | 1,232 to 1,243 | 1,211 to 1,236 |
| CPU | 587 to 728 us | 600 to 728 us |

One of the six later runs failed, and its result was overwritten before we read why. Its hub logs show no fault. A passing run had a p99 of 828 ms against a limit of 1,000, so we suspect the host.
A `Channel` grew from 4,448 to 4,544 bytes, for the parts' pointers.

## What went wrong, and what is left

The moves were scripts, run again on each new head. One had a copy of a function whose answer had meanwhile changed from "failed" to "unknown", and would have put the old answer back.
Reading the diff caught it.

- The interfaces are named, but not small: `splicing.Host` has 16 methods, and `host` has 40 for all six parts.
- The session, the opening and the resolver still point back to the channel. The last step above therefore hides less than the others do.
- `confirming` and `open` hold no data. The record of the opening is read in every later phase, and the commitments are needed on chain too.
- Nearly all tests of the parts still run whole nodes, from package `channel`.
