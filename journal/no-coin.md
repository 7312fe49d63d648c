# A phone with no coin

## The problem

A phone whose hub opened its channel has never had a coin, and HTLC transactions under `option_anchors` pay no fee. Paid 4 x 200,000 sat
by a hub that took the preimages and went silent, it lost 600,000 at 1 sat/vB and all of it at 2. Its commitment, which it cannot give a
child, paid the market's rate at best and 10 sat/vB at most, and it accepted 1 sat/vB with the market at 8.

## The options

| | What the hub signs for an HTLC toward the phone |
| --- | --- |
| A | The usual transaction, and a second whose fee comes out of the HTLC. From [Delving Bitcoin 1453](https://delvingbitcoin.org/t/zero-fee-commitments-for-mobile-wallets/1453) |
| B | The older anchor format: one transaction that pays the commitment's rate, signed `SINGLE\|ANYONECANPAY` |
| C | One transaction with a fee, in place of the usual one, and only on the phone's commitment |

Counts for each payment at the hub. 1,000 payments with `harbor.toml`'s mix of amounts went from 40 phones to one merchant, in simulated time,
at 5 sat/vB and with full onions. No end had a reserve, which is the worst case. "Before" and A were run. B and C were not built: their counts
are derived from the same runs.

| | Payee's payments a second | Before | A | B | C |
| --- | --- | --- | --- | --- | --- |
| Curve jobs | 0.2 | 45.4 | 46.1 | 45.4 or fewer | 45.4 |
| | 5 | 44.2 | 46.1 | 44.2 or fewer | 44.2 |
| | 50 | 35.0 | 36.9 | 35.0 or fewer | 35.0 |
| Bytes on the wire, both ways | 0.2 | 5,072 | 5,119 | 5,072 or fewer | about 5,076 |
| | 50 | 4,505 | 4,630 | 4,505 or fewer | about 4,509 |
| Bytes put in the store | 0.2 | 5,808 | 5,811 | 5,808 or fewer | as A |
| Payments with no output | | 38% | 38% | 54% at 10 sat/vB | 38% |
| Fee updates for a busy channel, over the file's spike from 5 to 30 sat/vB and back | | 2 | 4 | 4 or more | 4 |
| The same for an idle one that is online | | 0 | 2 | 2 or more | 2 |

A busy channel's updates ride on commitments that are signed anyway. All of A's extra jobs are signatures, of 2 us in vector lanes and 30 us
in libsecp256k1. That is 1.3 to 3.8 us of the 240 to 800 that a payment costs, or up to 4% without the lanes. The hub stores none of them.

B is the cheapest, and partly by giving up: it trims every HTLC that cannot pay for its own transaction, and those can be enforced by nobody.

## Why A

**B** is a channel type, so none of the 50,000 open channels would get it. It changes the hub's own HTLC transactions too, which have
coins and need no fee. And its signature leaves the fee free for the owner to take: with a revoked commitment, that part of every HTLC escapes
the penalty and goes to the cheater.

**C** was our first choice, since it is free. Each way to sign it fails:

- `SINGLE|ANYONECANPAY` has B's theft.
- `ALL` fixes the fee for good. A phone that has coins could no longer outbid a spike, which it can today.
- `ALL|ANYONECANPAY` looked like the answer: a coin can be added, and nothing taken out. But nothing ties the output to the input. Equal HTLCs
  of a revoked commitment can all be spent into *one* output, and the rest is a fee that outbids any penalty. A lock time for each
  HTLC stops that for successes, and not for timeouts. A coin would also have to be cut to the exact fee first, by a parent that cannot be
  replaced without outbidding all its children.

C with `ALL`, only while the phone has no coin, fails when coins come and go. So does A on that condition: a hub can have the phone's only
coin promised to a splice and then go silent. The condition is therefore *no reserve*, which is the only promise of a coin that a wallet makes.
It also spares the wallet from telling the shards about its coins.

## Where the fee is fixed

The thread puts the fee in `commitment_signed`. Then the phone has to check that no later commitment lowers it for an HTLC whose preimage is out,
on each candidate and after each retransmission, and can only refuse by stopping the channel. We fix it in `update_add_htlc`, for the HTLC's life.
Every commitment that holds the HTLC then has the same list of signatures, and batches, `attempt_signed`, standard splices, retransmission and the
stored record needed no change. The price is that a held payment keeps the fee of the day it arrived.

The fee is three times the market, so a coin is tried first: it pays the market's rate, and can be raised. At first any coin was. A phone with
2,500 sat then did worse than one with none: its batch stuck at the next rise, and no single prepaid claim could replace it. Coins must now cover
what the prepaid claims would pay together.

**Timeouts** of our own payments have no deadline, and the phone's own balance pays for them after its delay. So only a payment of 100,000 sat or more
asks for a prepaid one, or one that leaves less than that to spend. That is 0.04 signatures a payment.

**What the hub risks.** A cheater can publish prepaid transactions from a revoked commitment. Their outputs are punished, and their fees go to the
miners. What the *peer* can choose is bounded: a tenth of an HTLC through its estimate, and for a timeout 1,665 sat or 2%.

## The commitment's rate, without loops

A refused `update_fee` that is already signed comes back on every connection. So the phone may refuse only what no honest hub sends, whatever their
estimates and however messages cross. Comparing with its own estimate fails that test whenever the market jumps.

- The phone tells its estimate, and the hub stays ahead of both. Two ends that see 2 and 40 sat/vB then pay each other.
- The hub lowers the rate only by halves, never below the phone's estimate, and not while a signed HTLC toward the phone is open.
- The phone refuses a fall to under half of an estimate that it has told, and that the settled rate had reached. That floor is stored, or
  a reconnection would reset it.
- A rate that is merely too low is never refused. New HTLCs are failed as retryable, with their preimages unshown.

The first rule for lowering waited for a channel with no HTLC toward the phone. Counting showed that a merchant's rate then never came down, since
the only updates that it could ride on were such HTLCs. An HTLC that is not yet signed no longer counts.

An idle channel's update waits 1.5 s after a connection, since most phones connect in order to pay.

## Small channels

The commitment's fee was first held to 3% of its channel, and the phone took payments at two thirds of that bound whatever the market. We had counted this among the
limits of any node without a coin. It is not one: seed 31000975 lost 7,059 sat in a channel of 100,000 at a steady 12 sat/vB, with a commitment that had been too cheap from the start.
To refuse alone would have stopped such a channel receiving from 11 sat/vB. So the 3% now bounds only the margin, the fee follows the market up to 15%, and past that the phone refuses
what would be worth claiming. A peer's estimate counts there for at most half as much again as our own, so it cannot make the opener burn 15% in a calm market.

A second reading found two holes. A phone that had opened the channel itself was exempt from the refusal, though the bound holds for it too, and so does its own balance.
And a phone told its estimate only when that had risen by an eighth, so it could refuse payments for a rate that its hub had never heard of. It now tells of any rise past the commitment's rate.

## What is left

A market that more than doubles after the phone last heard from its hub, and stays there until the HTLC expires, still beats a phone with no coin.
Every transaction that it can publish was signed beforehand, and a fee must come from somewhere: that holds for any node without a coin, in any
channel format. A hub that has never offered the feature is trusted as before.
