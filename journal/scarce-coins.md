# Spending scarce coins

## The problem

A close asked the wallet for the whole fee of a batch of claims, and got all of it or nothing. If it had a coin already and the market passed it, it bid that whole coin on the whole batch.
Either way a coin that was a little short saved nothing ([batch-2](bugs/batch-2-a-short-coin-claims-nothing.md)).

## The model

Every claim weighs about the same, so the most money is saved by paying the market for the largest HTLCs, and nothing for the others. That takes three things.

- **The wallet lends what it has.** A need may name a least useful amount beside the full one. The other way was for a refusal to say what the wallet has. That takes a second
  round trip, and the answer can be out of date by then, so it was not built.
- **A batch can always shrink.** Under BIP 125 a replacement pays the old fee and its own relay. A batch therefore leaves unspent the relay fees of halving it down to one claim, about 1 sat/vB of its size.
  Room for dropping one claim at a time would grow with the square of the batch. The price is that a batch which has followed the market up to its last satoshi must drop half of its claims.
- **It shrinks late.** A coin that goes on three claims during a brief spike could have paid for eight after it. So a batch stays whole until 6 blocks before an HTLC can be lost. Prepaid claims
  need no coin after the spike, so a batch of those shrinks at once, which also suits a phone that may be switched off.

A seeded test of rising markets found what the first version missed, in 7 of 40 seeds. A claim pays at most half of what it recovers, and that can be less than the larger batch had bid.
A smaller batch may now pay all that it recovers to replace the larger one.

## Children of pinned closes

In reserve-2, eight pinned children followed a two-block spike with their whole coins, so that nothing was left to [recall](recalling-coins.md). It failed at spikes of 16 to 60 sat/vB.
The cure is the batch's: a transaction leaves what its replacement needs. A child leaves the fee of one claim if it cannot reach the market anyway, or if blocks have passed it over while it did.
A peer that can pin a close can take that close's payments whatever we bid, so little is given up. To leave change always was rejected on paper: eight honest closes with one coin each would then all stay unmined.

What remains is a wallet that cannot pay the market once for each close. Only that bid shows a pin, and a peer could use up the same money by letting the closes be mined. We tried recalling several
children that had each kept only 2,000 sat. The pinned closes that had not yet had a turn took those coins too, the reserve was burned, and the payment was still lost. It was not kept.

## The last bid

A claim used to start at the market's rate however near its deadline was, so a preimage that came in the last block was lost to any rise. We first let every claim start at twice the market
if its deadline called for that. It doubled the fee of timeouts that were merely late, which `TestHazard50BlocksMissedWhileDown` forbids. The rule now holds only where an HTLC can be lost within 3 blocks.
