# The speed round

The decisions are in [curve.md](curve.md), [when-to-sign.md](when-to-sign.md), [onions.md](onions.md), [overload.md](overload.md),
[storage.md](storage.md) and [sockets.md](sockets.md). This file has the whole runs, and what is left.

## Every full run of `harbor.toml` at scale 1

| Commit | `load` | Hub cores, shards | Payments a second | CPU per payment | p99 clear / splicing | |
| --- | --- | --- | --- | --- | --- | --- |
| 9c857f8 | 1.5 | 10, 6 | 8,158 | 777 us | 1,380 / 1,781 ms | **Failed** |
| d7a9d65, before a rebase | 1 | 10, 6 | 5,441 | 814 us | 1,920 / 5,461 ms | **Failed** |
| f13785a | 1 | 12, 9 | 5,441 | 913 us | 676 / 712 ms | Passed |
| c31f2fd | 1.5 | 12, 9 | 8,158 | 804 us | 743 / 856 ms | Passed |

No audit of money or state failed. The first failure was put down to checkpoints, which in a shorter run lifted the median by 200 ms on
all three machines at once. They were staggered, and the next run, at a *lower* load, was far worse. The log showed why: a handover during
set-up had left two shards on one worker, and the rush with four fundings saturated it while its neighbour idled. So each rank of
replicas now has workers of its own. The default layout changed in the same commit, to more cores and shards, so the passes do not show
which change was needed. The new layout costs about 100 us a payment at `load` 1.

## Where a payment's CPU goes

`harbor.toml` cut to 32 s at `load` 2, with rests of 20 ms: 615 us.

| | Share |
| --- | --- |
| Curve, about 50 operations | 21% |
| System calls, most of them writes to peers | 18% |
| Allocation and the collector | 11% |
| Applying records, on three replicas | 8% |
| SHA-256 outside the curve | 4% |
| Handshakes | 3% |

The rest is flat. The top cost was attacked four times as it moved: a fixed cost for each event (10.7 ms at the baseline), then the curve,
then stored bytes and writes, then the collector. What remains is mostly that a lone payment takes eight commitments and twelve socket
operations. Longer rests buy CPU with latency: 615 us at 20 ms, against 710 us at 10 ms.

## The targets

| Target | Measured | |
| --- | --- | --- |
| `harbor.toml`: 500 us a payment | 804 us at `load` 1.5. Higher loads were not run in full | Missed |
| 1,000 a second for each hub core | 680. At scale 0.3 on 4 cores, 1,020 | Missed |
| `saturate.toml` at scale 0.04, 150 us | 244 us at scale 0.02 | Not run at that scale |
| 4 kB per payment per replica | 4.2 kB at `load` 1.5 | Missed |
| One idle payment in 10 ms | 13 ms | Missed, and not yet attacked |
| Longest pause 1 s | 447 ms | Met |
| 300 splices broadcast in 3 s | 1.6 to 1.8 s | Met |
| Three candidates, the slow disk, idle memory | | Not run |

The baseline commit and lnd were not run alternately with this code. Against lnd's 7.6 ms from the design's measurements, 804 us is 9.5
times, and 244 us on full channels 31 times.

## Leads

- Derive our own delayed and HTLC keys from their secrets: a `Public` in place of a `TweakAdd`, about eight times a payment.
- A retried payment makes two calls, the first only to learn its attempt number.
- A channel's cold record is about 2 kB of CBOR with field names, and is rewritten many times while it opens. That may be the 7 GB peak.
- A hub from `spliced init` has 48 shards. Every figure here is for 9 or fewer.
- An idle hub of 9 shards uses a third of a core.
