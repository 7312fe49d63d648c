# Rolling upgrades

## The problem

[Every upgrade stopped the hub](upgrades.md), with no way back. Followers only apply bytes, so two releases need not compute alike. They must only read each
other's output, and decoding is strict: one unknown field stops each new leader in turn.

## Where old and new forms meet

| Option | Result |
| --- | --- |
| Live types with two encoders each | Rejected on paper. Old code would spread through every package |
| Convert rows by table under each group, and messages at the mesh | Rejected on paper. Values also travel as bytes inside others: in mail, events, listings and moves. Each such container would need a converter at both boundaries |
| **Convert by type, inside `codec`** | Chosen. It reaches every value wherever it is encoded, and costs one length check while a release has no conversions |

The price is that `up` must tell the forms apart by their bytes, and that the active format belongs to the process.

## How the format rises

The first design had two commits, with every machine's acknowledgement between them. That leaves a gap: a machine can acknowledge, come back on a stale disk, and
link to one that has yet to raise its own minimum. Closing all links at the rise would mend it, but a closed link starts elections.
So each link announces a rise in band, and the receiver flushes it before it reads on. That rule alone keeps a new format from old programs, and one commit is enough.

A machine that skips a release raises its own directory. If its peers took that for a finalization, one mistake would stop the hub, so a format spreads only if it is marked as agreed.

`finalize` need not refuse while slots move, since rows of both forms can be read. Only the rewrite must not overlap a move.

## What testing found

The tests build two later releases through the compiler's overlay. The first run crashed every new leader: HTLC rows have a second, partial reader, which the conversion did not name.
A `change` now lists all its types. No test would find such a reader by itself, so a release must be run against its predecessor.
A group that a cancelled move had left empty refused the rewrite, which then never ended. And a group that was founded just after the rise took itself for rewritten,
although its move then brought it old rows. We had wrongly guessed that a new group could simply start at the cluster's format. The third release, which reads no old row, showed that.

## Runs

One run each at e506d75e, on a host of 32 cores that the first two shared. No payment is excused, and a settlement is open at every step.

| Workload | Machines x cores | Payments | Failed | Over 1 s | p99 clear / splicing | Longest pause |
| --- | --- | --- | --- | --- | --- | --- |
| `speed/upgrade.toml`: 10,000 channels, nine restarts and `finalize` in 230 s | 3 x 2 | 230,077 | 0 | 766 | 826 / 759 ms | 299 ms |
| The same at `--scale 2.5` | 3 x 3 | 575,122 | 0 | 7,850 | **1,142** / 987 ms | 651 ms |
| The first 112 s of `harbor.toml`: 50,000 channels, four restarts and `finalize` | 4 x 3 | 560,352 | 0 | 476 | 703 / 673 ms | 256 ms |

The second run misses the limit. Nearly all its late payments are in the two seconds after a stop, when 8,000 connected peers change machines at once.
The first two audits were exact. The third found no wrong balance, but failed because its drain did not end in 60 s. The shortened file left its fee spike in the drain, which is the likely cause, and not confirmed.

`upgrade-cuts.toml` cuts the whole hub's power in each step, and passed with exact books. Its last cut fell between the commit of `finalize` and the first machine's rise.
