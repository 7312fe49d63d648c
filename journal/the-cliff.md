# The cliff just past capacity

## The problem

In one run of `rush.toml` at full size, admission refused 369,499 times and the p99 was 28 s. The hub carried as much as in a run whose p99 was 1.4 s. A hub that carried 95% of its load failed 4% of the payments.

## Why refusals cost so much

The model in `admission/model_test.go` had hidden this, since it gave a request a sixtieth of a payment's cost. A request is a read, a Step and a write, which we put at a fifteenth. With that, the model has the cliff too. It is a loop of four parts.

1. **A hub whose payers ask carries less.** Each payment needs a request or two, and comes by itself, so it shares no signatures with its payer's next. The limit also aimed at shorter waits, and so at smaller batches. In the model that is 0.99 against 1.13.
2. **So the excess is 15%, and not 1%.** Retries go first, so every first attempt is refused once.
3. **The advice then runs away.** From 1 s on, each refusal added to `retry_after` as if the hub carried 0.4 of what it does. With all first attempts refused, that is 2.5 s more each second, up to 20 s.
4. **At a backlog of 4 s, first attempts are favoured,** and those who had waited longest get a quarter of the turns. They are the ones that fail.

A burst was enough to enter the loop, and a load between the two capacities never left it.

## The design: a line first

An HTLC that comes without a grant already waited unread, for the sake of other implementations. That now serves every payer, and nobody is told of the limit. It needs no message, so it works with payers of 0.6.0.
It is served strictly in order, and it makes payments cheaper as it grows, since a payer's payments then share a round of signatures. Payers are told to ask only for a surge, or when the line is 8 s long (`admission/asking.go`).

[Admission](admission.md#where-the-queue-should-be) had measured such a line at 10% more goodput than requests, and rejected it for its latency in a surge to four times the capacity. That holds, and is why both are kept.

The model has three machines, and a load that steps up for a minute. Its capacity with a line is 1.13. These are three seeds each.

| Load | 0.6.0: p99, s | Failed | With a line: p99, s | Failed |
| --- | --- | --- | --- | --- |
| 1.05 | 12 to 13 | 0 | 1.0 | 0 |
| 1.10 | 21 to 26 | 0 | 1.1 to 1.3 | 0 |
| 1.15 | 28 to 29 | 267 to 895 | 1.9 to 2.9 | 0 |
| 1.20 | 30 | 1,560 to 2,616 | 4.4 to 5.4 | 0 |
| 1.30 | 30 | 11,316 to 13,294 | 29 to 30 | 6,735 to 9,314 |
| 1.0, and one machine at half speed for 4 s | 12 to 15 | 0 | 2.2 to 2.3 | 0 |

Those are from a version with an aim of 80 ms and one more rule for asking. The final code has 3.7 to 5.6 s at 1.19, over eight seeds.

These are real programs: `rush.toml` cut to 55 s with no settlement, at scale 0.12, with three machines on one core with AVX2, and peers from before the change. Each is one run, on a busy host.

| `load` | | `busy` answers | Failed | p99, s |
| --- | --- | --- | --- | --- |
| 2.2 | Before | 9,168 | 0 | 7.7 |
| | With a line | 6 | 0 | 2.6 |
| 2.6 | Before | 92,495 | 248 | 25 |
| | With a line | 5,406 | 0 | 12 |

These are `workloads/speed/past-capacity.toml` in the same setting, on later code with only the admission exchanged. The hub carries about 3,200 a second there. Each is one run.

| Offered a second | | Goodput | `busy` answers | Failed | p99, s |
| --- | --- | --- | --- | --- | --- |
| 2,954 | Before | 2,901 | 8,059 | 0 | 2.8 |
| | With a line. The peers stalled for about 5 s | 2,881 | 1,373 | 0 | 7.3 |
| 3,243 | Before | 2,518 | 456,089 | 16,235 | Infinite |
| | With a line | 3,212 | 1,864 | 0 | 4.8 |

The last load is 12% over what the hub carried before. It is only about 1% over what it carries now, so a real run at 5% over that is still owed.

## When to ask

Asking is a trap: the machine that asks aims at shorter waits than its neighbours, whose payments then take its processor. So each rule for beginning was a way back to the cliff.

| Rule for beginning | In the model |
| --- | --- |
| New payments at 1.17 to 1.25 times the rate at which they are read, for 1 to 3 s | Noise set it off at a true excess of 5%, in 3 seeds of 8, and the p99 was then 28 s |
| 1.5 times the present throughput | A machine at half speed for 4 s began to ask as it recovered |
| 1.3 times the recent peak, at once | A backlog that is read in one go looked like a surge, and so did the refused payers when they came back. It went on and off for 20 s |
| **That, for 0.8 s, and not within 2 s of the last time.** Or twice the usual rate at the onset, or a line of 8 s | Chosen |

The line aims at waits of 75 ms. At 60 the model carried 1.10 and had a p99 of 6 to 8 s. At 80 payments in flight took over 1.5 s on a machine of half the speed.

## After an outage

[brink-3](bugs/brink-3-payers-are-sent-away-for-longer-than-an-overload-lasts.md) had the same advice run away, from a capacity that was measured in a storm of reconnections. Now `retry_after` is at most as long as the backlog has lasted, unless a steep surge has shown that it will last.
Our first version counted each second by its excess, and a real run reached 20 s within 5 s all the same: the excess of a machine that has just started is reckoned against next to nothing.
So in what looks like a storm the advice stays within 3 s, and retries keep their order. A payer counts its own backoff from the time that it heard of the overload, and not from before the outage.

The next version took a real surge for a storm whenever its throughput dipped, which doubled the requests in the model. In `overload.toml` at scale 0.12, which the peers limit, goodput was 1,869 and 1,463 a second before,
1,347 and 1,562 with that version, and 1,571 with the last. Those runs cannot tell the three apart.

**We did not build a call back.** A refused payment has ended, and only the app can begin it again, so the node would have to hold it for up to 20 s or have the app poll. Neither helps payers of 0.6.0.
A payment in line is in effect called when its turn comes, and the short advice covers the rest.

## What it costs

- An attempt can now take 8 s or more where it was refused in 0.3 s. That is so for any excess from about 10% to 30% until the line is full, and on a machine that loses speed for good.
- A phone whose payment is in line pings every second, as it does for any payment.
- Past a backlog of 8 s the old order returns, and with it the failures. At 15% past capacity that takes about a minute.
- A machine's line holds only its own payers. One that is full of payments *to* its peers gives them all the wait, until [its leads move](moving-the-work.md).

## A shorter line

The line of 8 s, with 13 s at worst, broke the promise that an overloaded hub refuses its excess and leaves no HTLC unread for over 5 s. It is now 4.75 s, and the figures above are those of the long one.
Past it, the excess stays in order of age, and each refused payment is told to come back when it will be as old as those that are being admitted. That breaks parts 3 and 4 of the loop.

These are failed payments in the model, for two seeds. The load lasts a minute, and the capacity is 1.13.

| Line | Past it | 1.19 | 1.24 | 1.30 | 1.40 | Longest attempt, s |
| --- | --- | --- | --- | --- | --- | --- |
| 8 s | 0.6.0's rules | 0, 0 | 0, 0 | 0, 0 | 12,998, 11,995 | 14.1 |
| 3 s | 0.6.0's rules | 944, 0 | 3,106, 532 | 5,212, 6,081 | 18,130, 16,983 | 6.3 |
| 2 s | In order | 0, 0 | 0, 0 | 2,412, 0 | 20,301, 25,268 | 4.9 |
| 4.5 s | In order, but first attempts go first once they are few | 0, 0 | 1,882, 107 | 9,928, 5,824 | 19,520, 21,280 | 6.6 |
| **4.75 s** | **In order** | 0, 0 | 0, 0 | 3,284, 1,724 | 18,950, 13,488 | 6.6 |

The line of 2 s carried 4% less at 1.19, where its p99 was 10 to 15 s against under 5. To tell when first attempts are few, payers must not hold off, which costs each payment one more request.
The price of the order is that new payments are refused until the backlog has gone, which takes 15 to 20 s after the model's long surge of 1.3. With the long line they waited behind it too.
