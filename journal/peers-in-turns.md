# A lab for a million channels

## The problem

`million.toml` could not be run. The lab started every peer's node, kept them all connected while it opened their channels, and had them all connect again
at the end. A million peers would have needed 56 hub processes for their descriptors alone, and 125 peer processes whose nodes each read every block.

The lab also flattered a hub in trouble. Its machines shared their cores, so a dead one left its CPU to the others. Payers ignored `retry_after`. Nothing
was reported about the warm-up, where `surge.toml` puts its surge, or about the payments that a fault window excuses.

## What was chosen

| Question | Choice | The other way, and why not |
| --- | --- | --- |
| Where do the channels come from? | Each is opened by a real node, over its own connection | Writing records straight into the hub's store would be faster, but would test states that no peer produced |
| What is an offline phone? | Its stored records. The node is closed, and started from them when it is needed | A node that is only disconnected keeps its memory, and takes two steps for every block |
| How do turns follow each other? | A pipeline, with one block a round | Finishing each turn first needs four blocks a turn, and each phone has to read all the later ones when it returns |
| Is there a second path for small runs? | No. They are the same pipeline with one turn, whose peers do not leave | |
| When do hub machines get their own cores? | When a fault hits one machine, or with `--own-cores` | Doing so always would change what `harbor.toml` measures, and its results would no longer compare with 0.3.0's |
| Which `retry_after` do payers heed? | The one that an overloaded hub sends | The API also fills in a fixed guess for each code, such as 5 s for an offline peer. Heeding that would replace `FORMAT.md`'s retries in every run |

Only the first column was built. The reasons in the second are estimates.

## What was slow

These profiles are of the peer processes during the return, with 16,000 and 30,000 channels on five busy cores.

| Cause | Share of the CPU | Remedy |
| --- | --- | --- |
| A restarted wallet derives 1,000 addresses, in case its disk is stale. They were also 77% of the heap | 35% | The lab's peers watch 20 |
| The control group scanned its store for unpaid channels at every block | 20% of the rest | It skips that when it has none |
| Reading the missed blocks, one step for each block and group | About 45% of what is left | None. A real phone does this too |

Two guesses were wrong. The view that comes with `ReadCommitments` is rebuilt from the store, so it is never online, and the first turn waited a minute for
it to be. And the chain cannot simply stop after the drain: a minute later every node calls its server stalled. The lab now mines a block every 30 s.

## The hub's side of opening

The control group had one funding out at a time, so it opened at most 1,000 channels for each round trip of the slowest peer. Now up to eight are out.
An extra one must be payable from spare confirmed coins. Otherwise it waits, as before, so stalled fundings cannot take the coins that settlements need.

`OpenChannels` sometimes took 30 s. A proposed channel is not stored until its peer has signed, so a shard that changed leader forgot its proposals and
reported nothing, and the request waited out its timeout. The shard now stores one flag, and its next leader tells the control group. Storing each proposal
would have been exact, but the peers lose their connections in a change of leader anyway. A test reproduces this stall. The two runs in which a stall was
first seen were not examined, so it is likely, and not proved, that they had this cause.

## The runs

Each is one run at `--load 0.15`.

| | `--scale 0.08` | Full size, with the schedule cut to 50 s |
| --- | --- | --- |
| Host | Five cores beside other work, two of them for three hub machines | 32 cores on the AVX2 curve, twelve of them for four hub machines. They waited 1,379 s for their host |
| Channels opened | 80,000 in 134 s | 1,000,000 in about 390 s, at a steady 2,800 a second |
| Ready for time 0 | After 148 s | After 451 s |
| CPU until then, for each channel | | 4.2 ms at the peers, and 2.2 ms at the hub |
| Drain | 2.9 s | **Did not end within 60 s** |
| Return | 158 s | Interrupted after 96 s, with under a tenth of the peers read |
| Audit | Exact. The p99 of 1.8 s missed its limit, on cores for which the hub waited 620 s | Not reached |
| Memory and disk | | 45 GB and 13 GB. The hub's machines were resident in 4.7 GB together |

So the aim of a whole run in 15 minutes is missed: set-up and the full schedule alone take 11.6. Why the large run did not drain is not known. The lab
gave the reason only in its verdict, and now prints it at once. The same schedule with all 3,000 splices, on 10,000 channels, drains in 1.9 s.

Set-up used under half of the cores, at the hub and at the peers. Each round waits for its slowest step, and the lead mines and matches channels between rounds.
Letting each turn advance by itself, bounded only by the connections, is the next thing to try.

## Why the drain did not end

A run of the whole schedule ended all 540,000 payments, but 5 of 46,800 ends never became idle. We first guessed that the peers were short of CPU, and then of descriptors. Both were wrong. Smaller runs found two bugs in the node.

- **A merchant closed its channel on an honest hub.** A second payment kept a settled HTLC in its commitment for a second wait of 10 s. That made 6 blocks, after which a payee with no coin closes in a fee rise.
  A run with 196,000 channels ended with such a close, with two HTLCs, and `TestAStayDoesNotMakeAnHonestPayerLookLate` reproduces one. The payee now asks for the signature after 3 blocks.
- **A link outlived `Disconnect`,** if its dial finished meanwhile. The lab then stopped a phone that it took for offline, in the middle of a payment. We inferred that from the records of three small runs.

The reason for the five ends was not recorded, so it is likely, and not proved, that the first bug was theirs.
