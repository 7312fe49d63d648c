# Hot channels

**The problem.** One channel to a merchant 20 ms away carried 1,660 payments of 10,000 sat a second, but only 60 with fees at 30 sat/vB. Such a payment is then too small to claim, and a channel
allowed 100,000 sat of those. Each payment past the limit was also committed on the payer's channel before it was failed.

## The limit

The limit bounds a real loss, so it cannot follow the capacity, which a stranger chooses. It follows the operator's `risk_sat`, [as for a routing peer](public-channels.md#limits). The limits on fees and bonds already follow the size.

With `risk_sat = 10000000` at both ends, `workloads/speed/hot-channel.toml`, cut to 20 s, carried 1,501 payments a second in six runs of six. None was retried, and the p99 was 326 to 356 ms. The hub had 6 cores of a quiet host.

## Refusing early

**First attempt: shed on the incoming shard.** The full channel's shard tells the others what share of its payments to send on. On the quiet host, with 6,000 a second offered for 5 s:

| Three runs each | Goodput | p99 of admitted payments, ms | Hub CPU per payment, us |
| --- | --- | --- | --- |
| Without | 973, 941, 1,031 | 1,123, 1,119, 1,184 | 1,137, 1,226, 1,062 |
| Shedding alone | 1,084, 913, 1,026 | 730, 792, 830 | 1,202, 1,278, 1,064 |

The guess that the hot shard's one thread limited goodput was wrong. Shedding helped only latency, because nearly all the cost of a refusal is the two commitments on the payer's channel.

**Second attempt: refuse before the HTLC.** A payer that has been shed is told to ask first, as in overload, and its request names the next channel. These runs used 3 pinned cores of a busy host, so trust the counts more than the times.
They offered 700 a second from 200 phones, for 5 s, to a channel with a `risk_sat` of 1,000,000, on 8 shards. Figures are for each payment that succeeded in the end.

| Three runs each | Bytes of records | Allocations | Hub CPU, us | Goodput |
| --- | --- | --- | --- | --- |
| Without | 4,458, 5,481, 5,172 | 160, 189, 184 | 1,923, 1,853, 1,769 | 124, 146, 131 |
| Shedding and asking | 824, 738, 714 | 76, 73, 72 | 1,064, 1,098, 1,253 | 221, 203, 174 |

Both are kept: the first decides what to refuse, and is all that other implementations can be given. The backlog took about as long to clear either way, 15 to 23 s.

Shares are kept for each power of two of the amount, so that a flood of small payments cannot have large ones shed. Refusals by a quota do not count, or a jammer could have others shed.
The first version ended a period only when its shard happened to run, and went on shedding for seconds after a flood. It now sets a timer.
