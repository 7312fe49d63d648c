# How should a light phone bid when a server may lie?

Three fixes in a row traded underbidding for overbidding: [signal-1](bugs/signal-1-one-servers-estimate.md), [daily-1](bugs/daily-1-a-disputed-estimate-and-a-false-excuse.md) and [beacon-1](bugs/beacon-1-a-liar-that-speaks-first.md).
Each let a bid's ceiling depend on its history: the last bid, the blocks since, the run, and which server had spoken. A liar controls most of that.

## The model

The market is somewhere between a believed rate and the dearest estimate. A bid follows the dearest up to a *credit*, which depends only on the amount and on the blocks left (`onchain/credit.go`).
The credit is 5%, and doubles with each of the last five runs that the manual asks for, up to half. What has no deadline has its patient limit as its credit.

- **A liar cannot lower a bid,** because it follows the highest estimate.
- **A liar cannot raise the credit,** because a height needs proof of work. Old blocks, the order of the answers and further runs change nothing.
- **The last two runs have the whole budget,** so a phone beside one honest server gets whatever a phone with a Bitcoin node would.
- **In a steady market the first run whose credit pays it ends the matter.** The credit before it did not, so a liar burns at most 5%, or twice what was needed. A small claim can also be made to pay the believed 50 sat/vB, doubled once.

This replaced `Backlog`, `LightRun`, `refutedStep`, `lastAttempt` and a bid's record of its run. Nothing is stored.

## What blocks have paid

A coinbase with its Merkle proof shows a block's fees. Divided by a full block's size, that is at least what it cost to get in: a full block's mean is over its minimum, and one with room takes anything.
So on mainnet each session cuts its server's estimate to four times the highest of the last three, but not under 50 sat/vB (`electrum/paid.go`). The lowest of the three contradicts a lone low estimate.
That narrows auction-6, bidder-2 and signal-4. The tests are `TestOnMainnetTheLastBlocksBoundAnEstimate` and `TestTheBlocksStandInForAServerThatGoesOff`.

- Each server proves its own estimate, so a liar gains nothing by answering first or by withholding the proof. One that shows an old tip can choose the dearest blocks since the last run, until another is heard.
- The factor and the floor leave room for an honest estimate that runs ahead of the blocks. A larger jump is followed one block late.
- It is off on test networks, whose blocks a liar can mine. So it has run only against a miniature mainnet in tests, and never as a real program.
- It costs two round trips at a start, and a coinbase with its proof for each block, while fees are over 50 sat/vB or another server is missing.

## What is impossible

- Within those bounds, a lone voice cannot be checked. An honest 70 sat/vB beside a server that is off looks exactly like a false one. So does a true 1,000 beside a false 5, and the reverse.
  A phone that first runs near the deadline must pay what is asked or risk the claim. It pays, since a low lie gains the hub the whole amount, and a high one gains it nothing. The bound is then the credit, and at most half.
- A phone that runs once, early, and never again can lose a claim that costs more than its credit.
- While no honest server has an estimate, a low liar holds a bid to one doubling for each run, and can have a payment accepted whose prepaid claim is too cheap.

## Options

- **One market rate, the highest, for every choice of coins and claims,** with the doubt only as a cap on the fee. It was tried on top of the other fixes, and lost the payment in 13 of 300 seeds of the property test, against none.
  A high liar then makes a coin or a claim seem worthless. So whether something is worth trying goes by the lower estimate, whether it is safe goes by the higher, and what to give up goes by the bids that blocks have passed over.
- **Ignoring an estimate that the budget cannot pay.** That passes every script with a liar of 5,000 sat/vB, but a liar knows the amount and can ask for just under half.
- **Spreading the steps over the whole window.** A phone that is opened after a week could then have a fifth of a penalty burnt.

## What went wrong on the way

- A high estimate first counted toward a patient limit only while a bid was out. A commitment's child gives its coin back after 24 blocks and forgets its bid, so the count began again for ever. It now counts from when the output can be spent.
  Counting it earlier would let a liar double the limit 14 times during a `to_self_delay`.
- A patient limit grows with sightings, which old blocks could fake. So the dearest estimate counts only while the tip is dated within 3 hours of our clock.
- The first bound in the property test left out a rising market, which uses up runs at no cost to the liar.
- The model first ignored where a fee comes from. A high lie does gain the hub something if it empties the coin that a claim needs: see [bidder-1](bugs/bidder-1-a-high-liar-empties-the-coin.md).
