# known-14, the splice: a peer can pin a splice, keep it open, or keep its own channel paused

**Known** from the manual's limits. Narrowed, and the rest given up.

**Keeping it open.** A splice whose input the peer has spent elsewhere no longer holds our coins or our request (splices-1). Nor does one that the peer has left half signed.

**Its coins are recalled** (`standardSplice.recall`). If for 144 blocks the peer has withheld its signatures, or its coin is not in the chain, we spend ours back to the wallet. The request stays with the splice until one of the two is final, so it is never
reported wrongly. An honest peer that returns gets a replacement. `TestACoinIsRecalledFromASpliceThatThePeerWithholds`, `TestASpliceThatBeatsItsRecallIsCarriedOut`. That costs one small transaction.
A member does not do so: it cannot tell a withheld settlement from one that is cheap on purpose, and would knock that out for all the others.

**Keeping it paused.** A peer that sends `stfu` again and again stops only payments to and from itself, which it can do by not answering. No pause passes 2 s, and HTLCs near their expiry close the channel as usual. There is nothing to take from it.

## Given up

**A signed splice that the peer withholds** keeps a cooperative close from beginning. It can confirm for as long as its inputs are unspent. We spend those that are ours, as above. The funding can be spent only with the peer,
or by a commitment, so a force-close is the one end that needs no peer, and the alarm says so. To do that unasked would close the channel of a peer that is only away, and payments go on meanwhile.
A peer that does this could as well refuse the close itself. `TestOpenBugAPeerKeepsASignedSpliceOpen`.

**A pin.** A peer can hang 25 descendants, or 100,000 vB, on its own output of a splice or a shared funding that pays less than the market. That keeps out our commitment and our child until it is mined.
Evicting a descendant takes one of its inputs, which are the peer's. A commitment on the old funding would have to outbid the whole family with a fee that was fixed when it was signed. A replacement needs the peer's signature,
or changes a funding's txid. Version 3 transactions bound this, but BOLT 2 fixes a splice's version at 2, and their one child rules out a shared funding. To bound the payments beside every cheap splice would stop large
payments during each patient splice-out, and gain nothing: the same peer can pin its own commitment ([spike-3](spike-3-a-pinned-commitment.md), whose test shows the pin). The close has an alarm after 4 blocks.

**A second model tried to refute this**, by reading. A cooperative close beside the open splice would spend the funding, but needs the same peer's signature. Signing last is not ours to choose, since BOLT 2 has the side with less in inputs sign first.
Both arguments stood. That an honest peer always gets a replacement did not: see [joints-1](joints-1-a-recall-stops-the-channel.md).
