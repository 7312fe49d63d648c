# Covering strangers' closes

## The problem

A hub took HTLCs whatever its wallet held. A stranger with no claim window can take such an HTLC back if the hub cannot pay for the close in time, and it chooses when its closes come
([reserve-2](bugs/unlisted-14-the-reserve-does-not-grow.md), [seeds-138280356](bugs/seeds-138280356-a-renewal-spent-the-reserve.md), [batch-1](bugs/batch-1-one-claim-voids-all-timeouts.md)).
Refusing those HTLCs had been tried, and was undone because a hub with 100,000 sat then served one payer of nine. We now take that cost: a refusal can be retried, and a loss cannot.

## The rule

A hub admits a stranger's plain HTLC only while its wallet covers all such closes at 100 sat/vB. `risk.Claims.Fees` prices one channel, and `wallet.CloseCover` is the money.

| Design | Verdict |
| --- | --- |
| The control group tells each shard its share at each block | Not built. A reserve of 2,000,000 sat over 32 shards is less than one close each |
| It tells all shards whether the wallet is full | Not built. A thief sends all its HTLCs between two blocks |
| A third class of the [leases](stranger-limit.md), whose limit is the wallet | Chosen. It is exact across shards, failovers and moves, with code that is tested already |

The limit of this class can fall, so the control group recalls the unused leases at a block if they are over it. Until that block, a shard can still use a lease from before a withdrawal. The reserve itself cannot be withdrawn.

Windowed forwards are counted at each block, and not leased. They are the payment path of every customer, must not be refused for a stranger's sake, and would ask the control group far too often.

**Wrong first.** The cover was the wallet's balance. The first test then lost a payment that it had admitted: eight coins of 12,500 sat cost 54,400 sat to spend at 100 sat/vB. The cover is now what the coins are worth at that rate, so a stranger's dust adds nothing either.

## Change with no leader

A close whose control group is silent pays its change to the first change address, whose key any shard can derive. The shard now lends that change again.
The danger is that the wallet spends the same coin in a funding, which our own claim would then void. So a shard reuses only change that still has the size of a reserve coin, and the wallet puts such coins in its reserve before any other.
With eight closes and eight coins, each close needs two transactions. All eight payments are now claimed, and the test fails without the reuse.

## Closing early

[A pin](bugs/spike-3-a-pinned-commitment.md) or a spike takes a plain HTLC if it lasts from our close to the expiry. A hub now closes 72 blocks ahead, and not 18, once over 100,000 sat have gone unsigned for 6 blocks.
Windowed HTLCs are left out, or the channels of sleeping payers would close sooner for no gain. So is a channel whose state is in doubt, since each block of waiting is a chance that the peer confirms it.

The scenes of `pinnedcoins_test.go` count on a close that has only 18 blocks, and on a hub that admits more than it covers. Their payments went from 150,000 to 100,000 sat, and their payers are now named peers. With the larger payments, reserve-2's own scene no longer lost.

## Named peers

They were outside the rule at first, and 100,000 sat was then too little for eight of their closes at 24 sat/vB. From format 10 their plain HTLCs count toward `risk.NamedFees`, a second pool whose limit is the [whole cover](bugs/plumb-3-held-payments-stop-named-peers.md).
One pool for both would be exact, but a stranger with 2,000,000 sat could then stop all of a hub's routing. With both pools full, the wallet covers the closes at half the planned rate.

A routing peer's payments now wait for a lease as a stranger's do, and are `busy` when the wallet is too small, or when a new leader finds the control group silent for 2 s. Its channel's HTLCs are counted at each save, which has not been timed.
The scenes of `pinnedcoins_test.go` switch the pool off, since they need a hub that has admitted too much.

## Forwards with a claim window

The payee's window does not protect the hub's timeout, which needs a coin. A hub whose wallet was empty still forwarded, so whoever was both payer and payee could take each such forward.
The control group now tells the shards, with the reserve's coins, when the whole wallet could not pay for one close and one timeout at the market's feerate. They then refuse the windowed forwards that are worth claiming, as `busy`.
That costs the payment path one test of a flag. It costs a hub that keeps a reserve and has never had a deposit all but its small forwards. See `TestAHubWithAnEmptyWalletForwardsNothingThatItWouldHaveToTimeOut`.

It does not save a forward that was admitted before closes emptied the wallet, as in seeds-138280356. No stricter rule was built:

| Rule | Why not |
| --- | --- |
| Lease the cover, as for plain HTLCs | Each channel with a forward in flight counts about 80,000 sat, so the default reserve would allow 24 at a time |
| Refuse while the forwards that have outlasted a block pass the cover | [plumb-3](bugs/plumb-3-held-payments-stop-named-peers.md) measured that sum: 150 held payments used up a wallet of 3,000,000 sat. A stranger could stop every customer, at no cost |
| Refuse only a payee that already holds a forward | A thief sends all of a channel's within one block, and has many channels |

## What is left

A hub with any usable coin takes on more windowed forwards than it could time out (`TestOpenBugAHubForwardsMoreWithAClaimWindowThanItCouldTimeOut`), a spike can pass 100 sat/vB, and a pinned close bids more than the estimate.
The rule counts money and not coins. The wallet [cuts those when a payee voids the timeouts](bugs/batch-1-one-claim-voids-all-timeouts.md).
Strangers can fill the cover by locking up as much of their own money. That hinders only other strangers with no window.

## Tests

They are in `internal/channel/closefees_test.go`, and each fails with its rule removed. The simulator's rules are in `plainhtlcs.go`. Without the cover, 6 of 40 seeds of `thieving-peers` fail. Without the early close 1 of 30 does, since most thieves close first.
