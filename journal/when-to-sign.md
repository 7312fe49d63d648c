# When to sign, and when to step

## The problem

At the baseline a payment on `harbor.toml` cost the hub 10.7 ms, and no one function held much of it. Nearly every event had a Step to
itself, and so its own record, three flushes, their wake-ups, and a curve batch of two or three jobs. Vector lanes are worth nothing
at that size. The design's lead was a signing tick for each channel: in its model, 150 ms cut a full channel from 37 commitments a
second to 13.

There are two places to wait. A *worker* can rest between turns, which batches across channels. A *channel* can wait before it
signs, which batches within one.

All runs are on one shared 32-core host, with other builds and benchmarks running. The same binary varied by about 15% in CPU.

## Resting between turns

The first idea was a token bucket of turns. It was dropped unbuilt: one payer who pays back to back would empty it, and then wait at
every gate for no gain. Growing the rest while it yields fuller turns was dropped too, because at no rest every turn holds one event
and it never starts. What was built goes by the rate of events: no rest below 500 a second, the longest from 2,500 (3f397ce).

| `harbor.toml` cut to 32 s, no splices | Longest rest | Hub CPU per payment | p50 / p99, clear |
| --- | --- | --- | --- |
| Scale 0.4, `load` 2 | 20 ms | 706 us | 483 / 840 ms |
| Scale 1, `load` 2 | 20 ms | 615 us | 554 / 1,179 ms |

The guess was that eleven gates at half of 20 ms each would add about 110 ms. They added over 300: the baseline's p50 was 218 ms. A
payment waits for the rest, then for the longer turn that the rest has made, and then for a follower that is in such a turn of its
own. The longest rest is now 10 ms (9c857f8).

## A tick for each channel

`saturate.toml` cut to 26 s, scale 0.01, 12,500 payments a second, workers resting up to 20 ms. The tick is in cc441c1, set by the
variable `SIGN`. One run each.

| Rule | Hub CPU per payment | Bytes, three replicas | p50 / p99 |
| --- | --- | --- | --- |
| At once | 238 us | 6,087 | 543 / 805 ms |
| Fixed tick, 150 ms | 232 us | 5,917 | 777 / 1,059 ms |
| 150 ms, from 4 HTLCs in flight | 244 us | 5,956 | 786 / 1,101 ms |
| 220 ms, from 4 HTLCs in flight | 234 us | 6,020 | 920 / 1,312 ms |

The tick lost: no gain outside the noise, and every setting broke the p99 limit. A channel cannot sign again until the peer has
revoked, so the round trip and the workers' rests already act as a tick of about 100 ms. What the longer tick saves in commitments it
probably pays back in HTLCs that live longer; that was not counted. It was not tried with three candidates.

## Waiting only where nobody else does

A payment waits for the commitments that add it, but not for those that remove it once it is settled. So those can wait for the next
payment at no cost in latency (af9dbb2).

The first version let both ends linger on any settled payment, which makes two commitments of a payment's four. It failed twice.

- Tests that pay twice and expect rest failed. They stand for a real phone that pays twice and is put away: an HTLC left in its
  commitment closes the channel when it expires. Lingering now needs 5 s of steady traffic.
- `TestSpliceInAndOutFromEitherEnd` stalled. BOLT 2 lets an end send `stfu` only when its updates are in both commitments, so the other
  end's lingering ran inside the pause, for up to 1.5 s of the 2 s. A message to hurry it would fix that, for perhaps 5% more. Now an
  end lingers only on its own settlements, which makes three commitments of four.

The saving is small. These are alternating runs of `harbor.toml` cut to 26 s, at scale 0.1 and `load` 4 on four cores, with 398dbf7 and with
the same code never finding traffic steady.

| | Hub CPU per payment | Bytes, three replicas | p99 |
| --- | --- | --- | --- |
| Lingering | 897 and 939 us | 9,398 and 9,407 | 703 and 733 ms |
| Not | 967 and 933 us | 9,772 and 9,804 | 765 and 745 ms |

We expected an eighth of the CPU, and cannot show any. Few phones pay steadily, and a merchant's next payment comes before it could sign anyway. It stays for
the 4% of bytes.

## Both ends

The end that gets a preimage now lingers too, so a payment in a stream takes two commitments (850407b). A feature bit alone would not do. The
two ends time their traffic apart, so one could linger while the other thinks that nobody does: it would call its own money missing, not
`busy`, and would not know to hurry. So each `commitment_signed` gives or withholds leave, and `hurry` takes it back before `stfu`. A
settlement needs none, since `attempt_start` pauses both ends.

`rush.toml` cut to 22 s, scale 0.15, `load` 1.5. The counts repeat within 1%. The CPU drifted by more than any of the differences.

| Rule | Commitments a payment | Record bytes | Curve, us |
| --- | --- | --- | --- |
| One end | 5.21 | 1,762 | 168, 174 |
| Both, with the same 5 s and 1.5 s | 4.72 | 1,709 | 147, 143 |
| Both, for 4 s, from a connection's second payment | 3.86 | 1,629 | 134 |

The last row is the prototype's rule, and has most of its 13%. It was not kept, nor run with suspensions. A phone that is put away within 4 s of
its second payment would leave an HTLC, and so need waking. The middle row ends a channel's HTLCs at the same moment as before. On `pockets.toml` at scale
0.03 it had 3,164 wakes against 3,163, and neither closed a channel. A longer wait needs a node that
says it will not stop without notice: see [staying](staying.md).
