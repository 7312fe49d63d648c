# known-14, the splice: a peer can pin a splice, keep it open, or keep its own channel paused

**Known** from the manual's limits. Narrowed, and still open.

**Keeping it open.** A splice whose input the peer has spent elsewhere no longer holds our coins or our request (splices-1). Nor does one that the peer has left half signed.
One that we have fully signed can confirm for as long as its inputs are unspent, and the channel's funding cannot be spent without the peer, except by a close. So a force-close is the only end that needs no peer, and the alarm says so.
`TestOpenBugAPeerKeepsASignedSpliceOpen`.

**Its coins are recalled** (`standardSplice.recall`). If for 144 blocks the peer has withheld its signatures, or its coin is not in the chain, we spend ours back to the wallet. The request stays with the splice until one of the two is final, so it is never
reported wrongly. An honest peer that returns gets a replacement. `TestACoinIsRecalledFromASpliceThatThePeerWithholds`, `TestASpliceThatBeatsItsRecallIsCarriedOut`. That costs one small transaction.
A member does not do so: it cannot tell a withheld settlement from one that is cheap on purpose, and would knock that out for all the others.

**Pinning.** What a standard splice can make a close pay is bounded (core-4). A peer can still hang 100,000 vB on its own output of a splice that pays less than the market, which keeps our commitment out until that is mined.
To bound the payments of every cheap splice with a peer's output would stop large payments during each patient splice-out. BOLT 2 fixes the transaction's version at 2, so the mempool's rules for version 3 cannot help.

**Keeping it paused.** A peer that sends `stfu` again and again stops only payments to and from itself, which it can do by not answering. No pause passes 2 s, and HTLCs near their expiry close the channel as usual. There is nothing to take from it.
