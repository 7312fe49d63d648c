# seeds-138280356: a hub's reserve ran out, and a renewal had spent some of it

**Found by** a sweep of the simulator, in seed 138280356 of any corner. A running hub paid a forward of 441,000 sat, and its payer took the incoming HTLC back.

## The loss is reserve-2, which is open

The theft leaves the hub only its reserve of 100,000 sat, and fees rise to 40 sat/vB. The claims of two closes, a renewal and the CPFP of two more closes leave it 2,411 sat.
The hub has been moved, so its suspect channel waits as the manual says, and the outgoing close is mined at block 316. The timeout is valid at 460 and needs 11,030 sat, and the hub has no coin for it until 477.
The payer takes its HTLC back at 476, and the payee claims at 478.

As a control, the hub was given a deposit before block 460. With 200,000 sat it broadcast the timeout at once, and the seed passed. With 20,000 sat it broadcast the timeout, and still lost the forward.

The simulator then had no excuse for a reserve that has run out, so the seed still failed.

**Later.** A hub now [refuses plain HTLCs that its wallet cannot cover](../covering-closes.md). The seed passes, but that also changes its course, so it shows little.

The simulator now has the excuse (`emptywallet.go`). It reads the hub's coins from the chain. It holds only if nothing but closes took the wallet below its reserve, so it would not have hidden the renewal below.
At 6cd790d2 the seed fails without it and passes with it. Our first rule forgot the claim's change output, and missed this seed by 26 sat. No seed has yet shown its other half, for an incoming HTLC.

**In format 10** the cover [takes in named peers](../covering-closes.md#named-peers), and the excuse holds only for an HTLC with a claim window. Those are [refused only while the wallet is empty](../covering-closes.md#forwards-with-a-claim-window), so a loss like this seed's remains possible.

## The renewal was a new bug, which is fixed

**How it showed.** A renewal took 6,085 sat from that wallet while it was far below its reserve. The manual says that such a splice-in is refused. Giving that sum back does not save the forward.

**Cause.** A splice-in with an earmark comes before the reserve, since the wallet has admitted it. A renewal is made without asking the wallet, and got an earmark all the same.
So it could take any coin that was not of the reserve's size, such as the change of a batch of claims.

**Fix** (`shard/renewal.go`). A renewal is marked `ByRule`, like the treasury's requests. It has no earmark, and gets only what the wallet can spare. Release 0.4.0 already stores that field.

**Cost.** A hub that is below its reserve renews nothing until it has a deposit, and still closes a channel at ten times the limit.
A renewal that is queued for a settlement gives way to a payment that is spliced in, which renews the channel too. One that was queued before the upgrade keeps its earmark.

**Test.** `TestARenewalLeavesWhatIsKeptForCloses`. Without the fix, the wallet loses 2,347 sat.
