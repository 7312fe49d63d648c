# Admission control

This replaced the [share of payments](rationing.md) in b48dbb1c. The [manual](../docs/payments.md#overload) describes the result.

How the limit is steered has since [changed](littles-law.md), and payers are now told to ask only [when a line will not do](the-cliff.md).

## The problem

With many phones connected, an overloaded hub's goodput fell to 38% of its capacity or less. The hub told every phone four times a second what share of
its payments to send. That share swung tenfold, and those messages were two thirds of the hub's writes. Retries got only what new payments left, so a
disturbance of a few seconds left some payers waiting for 30 s.

## Why a limit on payments in flight

A share is a rate, and a rate that is 10% too high fills the queue without end. So the old controller needed a high gain, which made it swing.
A limit on payments in flight that is 10% too high only makes payments 10% slower. It can be adjusted gently, and it reacts to other work without measuring it:
when handshakes or a settlement take the processor, payments end later and fewer are admitted.

## Where the queue should be

An HTLC can be failed only after two commitments, so the hub must stop payments before that. We built two ways, and both are in the code.
The second serves peers that cannot ask; to measure it alone, make `remote.asks` return false.

The runs are `surge.toml --hub-cores 3 --own-cores --load 0.5`: 50,000 channels, and 10,000 payments a second for 20 s. Each is one run on a quiet host with AVX2, but not
always the same host. All rows but the first two left out the settlement and the time after the surge. The last is on later code, whose payments cost less.

| Design | Goodput a second | Leanest 5 s | p99 of admitted attempts |
| --- | --- | --- | --- |
| The share (3817f28d) | 2,105 | 1,633 | 4.1 s |
| Phones ask first, as first written | 1,401 | 1,127 | 2.9 s |
| The same with fewer pings, fewer retries and cheaper requests (b48dbb1c) | 2,868 | 2,606 | 1.49 s |
| That, aiming at a wait of 70 ms and not 40 | 2,927 | 2,718 | 2.0 s |
| Nobody asks, and HTLCs wait unread | 3,161 | 1,785 | 44 s |

Leaving HTLCs unread keeps the hub as full, but the whole backlog then counts as admitted. Part of the 44 s came from two bugs that this run exposed, and that 22ad7b22 fixed.
An admitted payment queued again, because its revocation lay behind its payer's next HTLC. And a payment that was held for a sleeping phone was not released if that phone's return was read over 1.5 s late.

**Our wrong guess was that the new controller would raise goodput by itself. It first lowered it.** In a surge nearly every phone has a payment or an invoice pending,
and so pinged once a second, on top of its requests. The third row has four changes, which were not run apart: phones ping an overloaded hub every 5 or 20 s; the longest
`retry_after` rose from 4 to 10 s; a lone request no longer costs a `getsockopt` or a prefetch of the channel; and a surge is noticed sooner. In its profile the curve takes 46% of the hub,
socket writes 12%, reads 5%, handshakes 3% and pongs 0.8%.

## Who goes first

`admission/model_test.go` runs the real controller against a queue with a noisy processor. The three orders differ by one condition in `queue.pop`.

| Order | 12% over capacity for 15 s: slowest payment, four seeds | Four times the capacity for 20 s: new payments refused from 5 s after it, of 12,500 |
| --- | --- | --- |
| Strictly by age | 2.1 to 4.6 s | Over 12,300, and still going on after 55 s |
| First attempts, then retries by age | 4.9 to 15 s | 0 to 5 |
| By age until the backlog is 4 s, then three quarters to first attempts (chosen) | 2.1 to 4.6 s | 10 to 50 |

Strict order is best when the backlog will clear. When it will not, every payment waits almost until its payer gives up, long after the surge.

Refused payers are told to return at 1.25 times the capacity, so that there is a choice among them. Our first rule was half the age of those being served.
That sent everyone away for 4 s when a few old payments were left, and the hub lifted its limit just before they all came back.

## When to begin

Asking adds a round trip, so a hub under its capacity must not do it. But at four times the capacity each 100 ms of doubt adds 300 ms of backlog. In the model, waiting for two periods
over 60 ms raised the p99 from 1.3–1.7 s to 1.7–2.3 s. So the hub acts at once only when HTLCs arrive at twice the usual rate, and is patient with a wait that has any other cause.
Three things looked like a surge and were not: the backlog of its own stall, HTLCs that the network had held back, and a cold start. The model has a case for each.

## What to steer by

The first version held the lesser wait of two periods of 100 ms at 40 ms. On a host that took CPU away, `rush.toml --hub-cores 6 --load 0.8` began to limit payments and never stopped, with the hub using only 4.4 to 4.9 cores.
Each stall lowered the limit, though the queue emptied between stalls. The model showed a second cause, which needs no stalls: requests cost time, and a short queue makes small batches, so a limited machine carries less than an
unlimited one. A load between the two kept the limit for ever.

The limiter now steers by the least wait of ten periods, as CoDel does. The table takes each change out by itself. The first two columns are the 15 scenes of `TestTheLimitIsLiftedOnAHostThatKeepsStalling`.
The others are 20 seeds of a surge to four times the capacity, other than those of the tests.

| Design | Scenes still limited 38 s after a short surge | Requests in a scene | Leanest 5 s, mean | Worst p99 |
| --- | --- | --- | --- | --- |
| The first version | 9 | 40,900 | 84% | 1.83 s |
| 13517ff9 | 0 | 13,300 | 92% | 1.52 s |
| But the least wait of two periods | 3 | 19,500 | 90% | 1.59 s |
| But no aim of 80 ms near the capacity | 0 | 16,700 | 92% | 1.54 s |
| But an aim of 40 ms and a gain of 6, not 50 and 4 | 0 | 14,300 | 91% | 1.51 s |
| But no priority for unasked HTLCs in the first 2 s | 1 | 14,300 | 94% | 1.79 s |
| But retries at twice the capacity within 10 s, not 1.25 times within 20 s | 0 | 16,400 | 90% | 1.52 s |
| But admissions paced at 1.25 times the capacity, not twice | 0 | 14,100 | 93% | 1.61 s |
| 13517ff9, and at least a third of the mean wait (chosen) | 0 | 14,600 | 93% | 1.50 s |

Twenty periods made the limit swing, with a p99 of 3.2 s. The longer `retry_after` has a price: payers who give up after 30 s get fewer attempts, and 5% fewer payments succeed in all than with 10 s, though no fewer than in the first version.
A cap of 30 s lost 8% more.

**The least wait alone was a mistake that the model did not show.** In a real surge, one short wait in each second let the limit rise while the mean was over 400 ms. Hence the bound on the mean.
Real runs also had waits over 1 s, at which a payer's request times out. It was then retried after only a second, so it now backs off exponentially.

On real processes, three machines shared one core of a busy host, and each was stopped for about 200 ms of every second. They were offered 1,150 payments a second on 2,200 channels, after 3 s of surge.
We have not repeated the run of `rush.toml`.

| Program | `busy` answers | Failed, of 53,333 | Slowest |
| --- | --- | --- | --- |
| The share (6719a2dc, whose lab's payers retry sooner) | 723,702 | 27,206 | |
| The first version, two runs | 132,626 and 85,876 | 2,937 and 0 | 30 and 26 s |
| 13517ff9, two runs | 6,002 and 10,622 | 0 | 7.7 and 10.5 s |
| That, with the bound on the mean and the backoff (chosen) | 30,031 | 2 | 26.3 s |

## Holding off

Every first attempt asked the hub, so the refusals grew with the surge. Now a payer that is told to wait for over 1 s fails its new payments itself for the excess, up to 5 s. That needed no new message.
We did not bring back a share of payments: it needs an estimate of the demand that a dishonest peer could inflate, whereas a hold-off affects only the payer that was refused.

These are means of eight seeds of the model, with a request at 4% of the cost of a payment. Requests are in multiples of the capacity.

| Design | Goodput at four times | Requests | Goodput at eight times | Requests |
| --- | --- | --- | --- | --- |
| No hold-off | 87% | 4.7 | 71% | 8.7 |
| Hold-off | 95% | 2.7 | 94% | 3.2 |
| That, and refused payers then return at 0.4 times the capacity, not 1.25 (chosen) | 99% | 2.1 | 99% | 2.7 |

In a real surge of 18,000 a second the hub got 8,000 requests, but its mean wait was 160 to 550 ms. The hidden demand may have made the limiter take its aim for draining a backlog, so a deep
overload now keeps the lower aim, and bounds the mean at twice that. Applied from a `retry_after` of 2 s, that kept a stalling host limited in the model. It applies from 10 s. Its real gain is not measured.

**The real runs were spoilt by another change.** Payers in the foreground leave settled HTLCs unsigned for 10 s, which is three of the lab's blocks. The hub took that for a payer that would not sign, and
mailed each preimage to all 48 shards. A payment logged 5,500 bytes instead of 1,350, and the hub's CPU doubled in the second of each block. Such payers now get 12 blocks while blocks are that quick, and the figure is 1,310.

## Did these changes lower goodput?

Three pairs of runs with all machines on one core suggested so: 199 a second against 345, 880 against 1,164, and 781 against 1,651. Their new side still copied those preimages.
So we compared cd160663 with itself less the hold-off, the tighter limiter and the paced handshakes (1f8d2ebc, 7cea8784, 5675ef17, and ee70c5d3, which builds on the last).

The workload was `surge.toml --hub-cores 3 --own-cores` with no settlement, a surge from 6 to 20 s, and a drain of only 3 s. Tests were using the same cores throughout, and we did not measure the capacity.
In the first row the programs took turns. In the others they ran at the same time, and swapped cores after each pair. The first and last rows count the payments that succeeded from 10 to 20 s.

| Offered a second | Channels | Host's load average | Goodput with the changes | Without them | 5d67ce5c |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 10,000 | 250 to 520 | 193; 38 | 383; 252 | 72; 105 |
| 4,790, near the capacity | 5,000 | About 150 to 250 | 4,401; 4,709; 4,744; 4,760 | 3,954; 4,330; 4,761; 4,744 | |
| 16,000 | 10,000 | About 100 to 150 | 3,735; 2,681 | 2,582; 2,886 | |

In the second row, admitted attempts had a p99 of 3.3, 1.8, 2.0 and 0.7 s with the changes, and 5.5, 2.6, 1.4 and 0.7 s without. The runs of the last row were stopped before they reported one.
One unpaired run of cd160663, with a settlement, 20,000 channels and 20,000 a second, had a goodput of 688 and a p99 of 56 s.

We kept the changes, because the six simultaneous pairs ranged from 7% worse to 45% better. That shows no gain either, and on the starved host of the first row both pairs were again worse.

## Why admitted payments are slow

On a quiet host at full size, the design above had a goodput of 4,017 a second against a capacity of 4,400. So the hold-off does not cause a collapse there, though we did not run without it.
A trace of the limiter showed why the p99 is missed. Each machine's wait swings between 10 and 400 ms. The least wait shows a queue a second late, and a machine with a short wait raises its limit while its payments
are queued on another. The model has one machine, so it shows neither.

These are single runs on three machines of one core with 50,000 channels. The second and third were cut to 38 s, so their retries met the crowd at the end of the run.

| Steering | Offered a second | Goodput | Admitted p99 by second, from 16 to 33 s | Over all attempts |
| --- | --- | --- | --- | --- |
| As it is | 20,000 | 4,017 | 1.5 to 2.8 s, by pairs of seconds | 2.4 s |
| The mean of two periods at 45 ms, while demand is far over the capacity | 20,000 | 4,283 | 1.0 to 2.1 s | 2.8 s |
| That at 30 ms, with a proportional term and longer turns | 20,000 | 4,409 | 1.1 to 1.9 s | 2.7 s |
| The mean less the longest stall, at all times, with longer turns | 18,000 | 4,046 | 1.6 to 4.5 s | 3.1 s |

Steering by the mean near the capacity kept stalling hosts limited in the model. From these we built [a patch](admission-mean.patch) that uses the mean only far over the capacity, does not raise the limit while payments are slow,
and notices a surge sooner. Over 20 seeds of the model, it took the mean p99 from 1.50 to 1.40 s, all of it by the last change, and the leanest 5 s from 99% to 96%.

**We did not adopt it.** Its only full-size runs, which are the starved ones and `restart-storm.toml` in [the manual](earlier-figures.md#overload), fell on a host that took much of the CPU away, and two of them collapsed.
In a small pair that was limited by its peers, it had 2,573 a second and 5.6 s against 2,777 and 4.9 s. It needs a pair on a quiet host.

## Left open

- **The hold-off has not been shown to help on real processes, and may hurt machines that are starved of CPU.** [The comparison](#did-these-changes-lower-goodput) needs a quiet host.
- **The target of a p99 of 1.5 s is missed** on the whole of `surge.toml`, which [reached](earlier-figures.md#overload) 91% goodput and 2.4 s.
- **On a starved host, some admitted attempts wait for up to 30 s and then end together.** The timeline's p99 falls by a second each second. We saw that with and without the last patch above, and have since [traced it](bugs/unlisted-27-admitted-payments-take-30-s.md).
- **Real surges on a shared core are far from the targets, and too noisy to rank these designs.** We ran a shortened `surge.toml` at scale 0.15, offering 3,600 a second to three machines on one core of a busy host.
  Goodput and admitted p99 were 682 a second and 14 s when steering by two periods; 915 and 8 s by the standing wait; 476 and 14 s with the backoff too; and 325 and 38 s with the bound on the mean,
  in a run in which the peers got less than one core for a time. In the second run's profile the curve took 22%, socket calls 13%, handshakes 5%, blocks 4% and the admitter itself 2%.
- The limit keeps rising while the bottleneck is elsewhere, as with those slow peers. When they recover, the machine has several seconds of work in flight.
- A grant that is sent more than 1 s after the request is never used, but takes up room for 1 to 2 s.
- A machine steers by its own queue. If one machine is overloaded by payments *to* its peers, the others do not slow their payers until their mail to it is full.
- The lab's phones wake for every payment that is scheduled, admitted or not. A surge thus doubles the connections, to 1,000 a second, and the hub cannot refuse those cheaply.
- A peer asks once for each payment. For channels that carry dozens a second, one grant for several would be cheaper.
