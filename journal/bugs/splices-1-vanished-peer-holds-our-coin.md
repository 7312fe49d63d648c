# splices-1: a phone that vanishes before it signs holds a whole coin of the hub's for good

**Found by** the model that tested splices.

**How it showed.** A phone bought capacity and was killed as it was asked to sign. 2,100 blocks later the hub's coin of 1 BTC was reserved, with no alarm, and `CancelSplice` was refused.
A standard splice did the same.

**Cause.** Coins were held for as long as a candidate was, and a candidate goes only when the peer agrees.

**Fix** (`channel/letgo.go`). The candidate is still kept for the peer, but the request is freed from it.

- Of either kind, 6 blocks after all its candidates are dead, or in a settlement at once on a cancel. The request is queued again. The part takes no more drafts, since it would sign with coins that it has given back.
- A standard splice-in whose inputs we have not signed is withdrawn on a cancel after 36 blocks, or by itself after 144. Its coins are spent back to the wallet. The peer may have signed and then cannot abort, so if it returns we sign
  too, once that spend is final. That leaves a splice that can never confirm, which BOLT 2 ends only by a replacement. So we make one, with nothing in it.
- A standard splice-out has no coin to spend, so it can always confirm once we sign. It is withdrawn at the same times, and we never sign. If the peer returns having signed, we abort, both ends keep the candidate without a pause for it,
  and we replace it. That takes a peer with `option_withdrawals`.
- Later changed by seams-1, seams-3 and seams-7.
- The alarm for an old splice also covers one that is not fully signed.

**Tests.** `TestADeadCandidateHoldsNothingWhileItsPeerIsAway`, `TestAHalfSignedSpliceInIsWithdrawnWithoutThePeer`, `TestAHalfSignedSpliceOutIsWithdrawnWithoutThePeer`. Channels that an earlier release left so are freed by the same rules.

**Wrong first.** A cancel did so as soon as the peer was offline. The outside check then cancelled during a dropped connection, and saw a pause of over 2 s and two
transactions that no answer had mentioned.

**Cost.** A withdrawal pays for one small transaction, and for a replacement if the peer returns. A peer that returns within those three blocks finds the channel paused until they are mined.

## No fix is possible for the rest

A half-signed splice-out with an earlier release or another implementation still waits for the peer, with the alarm (`TestOpenBugAHalfSignedSpliceOutWaitsForItsPeer`). The peer signs first, and we cannot know whether it has.
If so, BOLT 2 has it keep the splice until an input is spent, and 5e3de31 takes no replacement and no close before it has our signatures. The only input is the funding. So after reporting a failure we could only sign,
which pays what we said was not paid, or force-close on a peer that has just come back. Waiting holds nothing that could be used: with the peer away the balance moves only by a force-close, and that ends the request.

**A second model tried to refute this**, by reading. A coin of ours in every splice-out would let it be withdrawn as a splice-in is. But a phone may have none, every splice-out would pay for an input and change,
and a peer that returns would find the pause of seams-7. The argument stood.
