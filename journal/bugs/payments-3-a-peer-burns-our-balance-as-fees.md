# payments-3: nothing bounds a commitment's whole fee

**Found by** the model that tested payments. The model that tested the core added a cheap commitment that the peer bloats, a large cheap splice (both core-4), and a
payer that names the fee of the hub's own claim (core-8).

**How it showed.** A customer that claimed a market of 100 sat/vB and held 187 payments had the hub pay 888,464 of its 900,000 sat as a fee. One that opened its channel
kept a commitment with a fee of 4,870,509 sat, spent its balance, and published it: the penalty found half of what the hub owned.

**Cause.** The rate was bounded for a commitment with no HTLC, prepaid fees for each HTLC alone, and revoked commitments not at all.

**Fix.** docs/exposure.md has the rules.

- *Fees are one sum,* checked when we offer, when an incoming HTLC is committed, and when we raise the rate.
- *A bond* (`commitments/bond.go`) is stored with each funding. It follows from the commitments alone, so an honest payer knows its own and leaves it out of what it can spend.
  It also answers the lead that a reserve does not grow with a splice-in: what a cheat can burn no longer depends on its reserve.
- *A rate that only the peer's estimate calls for* is still paid, but its HTLCs must then keep the fee within the limit, or the message is refused. An honest phone budgets
  at the rate that it has asked for from the moment that it asks, so a rise that crosses its payments cannot take it past.

**Tried first.** Believing the peer's estimate only up to 1.5 times ours is simpler, and stops a phone that sees 40 sat/vB being paid by a hub that sees 2. Believing it as far as 483
HTLCs could pay for does the same above 14 sat/vB on a channel of 2,000,000. `TestHonestEndsGetOnWhateverTheirEstimates` forbids both.

**Wrong first.** The phone's memory of what it had asked for lasted one connection. `TestHonestEndsNeverRefuseEachOtherAtTheLimits` then stopped an honest channel in 2 seeds of 200. A rise can be
repeated on the next connection, or meet payments that are. So the estimate is stored, and a phone that has payments to repeat first tells only as much as they allow. 700 seeds then passed.

**Tests.** Those in `channel/exposure_test.go`. Every test on the rig checks the bond's rule on the real transactions (`checkBurns`); the simulator's market never passes 12 sat/vB, so it could not fail there. With 5e3de31 as the cheat, the first script burns 140,176 sat, and in the second the hub refuses the payment that would empty the channel.

**Cost.** A channel of 1,000,000 sat holds about 85 payments toward a phone at 5 sat/vB, where it held 483. After 100 payments at once, a merchant must keep some 350,000 sat until its next splice.
A phone of 5e3de31 does not know its bond, and gets `busy` for that last part. If its estimate is over 1.5 times its hub's and it has 26 or more payments in flight, its channel can stop
until the hub's estimate rises or it is closed.

**The peer's outputs at a rate that we chose.** In a real spike the opener has to raise the rate, or its phone cannot leave. The phone could then add 483 HTLCs, and failing them is too late. This was first given up: BOLT 2's only other answer is to
refuse the signature, and an honest phone cannot foresee a rise of *our* estimate that crosses its payments. But it can be told. With [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md)'s allowances the opener cuts
the number of outputs first, and raises the rate only when that has been answered. `TestAPeersOutputsKeepToTheLimitOnFeesInASpike`, `TestAPhoneThatWakesInASpikeIsPaidAtOnce`.

A peer that takes no allowance sends the same messages in an honest burst as a cheat does. For it one cannot have all three of a commitment that pays the market, a bound, and no refusal.
[The manual](../../docs/internals/exposure.md#the-peers-outputs) says where the line is.
