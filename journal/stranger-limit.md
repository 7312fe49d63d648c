# One limit for strangers with no claim window

**Problem.** A payer can take back a plain HTLC by keeping a close out of blocks until it expires: with a pin, with many outputs, with a cheap splice,
or by waiting for fees to jump. The claim window ends that between spliced nodes, but a thief can pose as lnd. Every other limit is for one
channel, and node ids are free, so the hub's loss had no bound.

**Options.** Only the last was built. The others fail by arithmetic.

| Option | Why not |
| --- | --- |
| A fixed share for each shard | 10,000,000 sat over 48 shards is 208,000 each, so a larger payment could never pass |
| A floor for each shard that fits a payment | 2,000,000 sat on 48 shards is a bound of 96,000,000 |
| A counter for each machine | Leads move, so the sum is not bounded across a failover |
| Ask the control group for every payment | Three more commits for each payment of an old phone, and none passes while that group elects |
| One pool for all unnamed peers | Anybody could stop the hub's customers with one held payment |
| **Leases from the control group** | |

**Design.** The control group's `risk.Pool` never records less than a shard holds. A shard's report states what it holds and wants as absolute sums, with
a random ticket, and only the grant for its latest ticket counts. So repeated, crossed and lost letters need no special case. A shard stores only
that it has ever borrowed: a new leader holds what its channels have at stake, and reports that. A shard keeps its grant until the pool runs short and recalls it, so small payments need no letters.
After an override, and at first use, the pool grants nothing until every shard has reported.

A forward that lacks room is parked. An incoming HTLC cannot be, since it must be forwarded or failed in the step that commits it. So the channel
holds back the signature that would lead there, and reserves the room when it signs. A reservation ends after 10 s, because an HTLC that is never
committed never expires.

**Losses keep counting.** If a lost HTLC freed its room, a thief could take the whole limit again at each expiry. It counts for 2,016 blocks from
the close, which leaves an operator time to notice. To count every force-closed HTLC that long would be simpler, but one honest close could then block half of the limit.

**Result.** In `TestManyStrangersTogetherStealNoMoreThanTheLimit`, eight strangers on six shards pay an accomplice and fall silent. The hub's loss, in sat:

| Theft | No limit | A limit of 1,000,000 |
| --- | --- | --- |
| Closes are kept out of blocks, as by a pin | 2,400,000 | 900,000 |
| A commitment with many outputs, and a jump in fees | 2,400,000 | 900,000 |
| A large, cheap splice, and a jump | 2,400,000 | 900,000 |
| 40 payments of 4,000 sat each, and fees rise fivefold | 1,200,000 | 996,000 |

Our first version forgot a closed channel's losses at a restart, because it skipped channels for which `HasHTLCs` is false, and that is false for every closed one.

A model that tested the running cluster found that the pool leaked. A new leader with nothing at stake sent no report, though the last one might have held a reservation, or
the stake of a peer that was trusted at the restart. Our model of the leases had missed it, because its failovers kept every payment.
It also took 594,000 sat under a limit of 400,000: small forwards that the hub had given up and refunded were claimed before the incoming expiry, which we took for harmless.
And at the limit, the hub opened a channel for an old phone's first payment and then refused that payment. It now judges the payment first.

**Left open.** Two strangers can fill the limit for as long as their HTLCs last, and so stop old phones.

## Payees that have the window

**Problem.** Such a payee can still take a forward by delaying the hub's close for the whole CLTV delta, and nothing bounded the total. The theft cannot be ended,
because a Bitcoin script cannot make the payee's claim expire. Nor can a bound be both total and proof against jamming: thieves can all strike at once, so a bound
on the loss is a bound on what is in flight, and whoever looks like a customer can fill it. The design therefore needs something that a stranger cannot imitate for free.

| Option | Verdict |
| --- | --- |
| Count these forwards toward the first limit | Anybody could stop all customers with 5,000,000 sat |
| Count only forwards that are overdue, and stop at a limit | It cannot be jammed, but the first wave of thefts has no bound |
| A share by a channel's age, or by its past payments | A thief can wait, or pay itself in circles for the forwarding fee |
| A fixed share for each channel, and no pool | It is too small for a merchant, or no bound at all |
| **A quota of what the hub funded, and a second pool for the excess** | Built. The others were only reasoned |

The least quota is 200,000 sat because a peer can already make one close cost that much. A forward within its quota costs one comparison, with a sum that admission had already.

**Result.** Four payees each hold a forward of 600,000 sat and keep the close out of blocks. Beyond their quotas, the hub loses 1,600,000 sat with no limit, and 800,000 under a limit
of 1,000,000. Our first version forgot that loss when the closed channel was unloaded; the test of the two weeks caught it.

**Left open.** The quotas add up, so the bound grows by 200,000 sat for each channel that a thief opens and pins, and by the capacity of each that it buys.
Strangers with 1 BTC can fill the pool, and so stop payments past their quotas to customers that funded their own channels.

## The simulator's rule

The simulator judged only what strangers had taken. Three of them seldom all succeed in one run, so it did not notice when the pool granted every request.
It now also adds up what they could take, from the wire, whenever the hub signs. Runs of `thieving-peers` with a small limit begin with forwards that all peers hold together.
With the pool's sum removed, seed 24 fails, which is among the 32 that `TestThievesGainOnlyWhatIsInherent` runs.
