# seams-7: a phone that wakes after a day withdraws its splice-in, and its channel then carries nothing

**Found by** the model that tested the fixes of splices and closes. The hub was in reach, and had signed. In a fee spike the channel stood still for 244 blocks.

**Cause.** The phone read the chain first, and gave up by height alone. A withdrawn splice-in then ignored the peer's signatures, in one pause after another, until the return of its coin was final.

**Fix** (`channel/letgo.go`). A node that has had blocks to catch up with tries the peer until the next one. With a peer that has `option_withdrawals`, a splice-in is withdrawn as a splice-out is: we never sign,
and abort if the peer has. So there is no pause, and the coin is free at once, with no transaction.

**Tests.** `TestAnEndThatWasAwayItselfTriesThePeerBeforeItWithdraws`, `TestAWithdrawnSpliceInHoldsUpNoPayment`.

**Cost.** A phone that never runs while a block comes kept the request until it was cancelled, which [relics-5](relics-5-short-spells-never-recall-a-coin.md) mends.

**A second fix.** The argument for giving up on other peers was that to sign would carry out a request that had been reported as failed. A second model refuted that for the 144 blocks: nothing makes us report so early.
The coins are spent back, and the request fails only once that is final. Until then a peer that returns gets our signatures, and the request goes with whichever transaction wins, or into the replacement.
It fails 3 blocks later than it did, or more in a spike. `TestASpliceInWhoseCoinIsOnItsWayBackCanStillBeSigned`, `TestASpliceInCanBeCancelledWhileItsCoinIsOnItsWayBack`.
See also [joints-1](joints-1-a-recall-stops-the-channel.md) and [joints-6](joints-6-a-suspended-phone-withdraws.md).

## A cancel

After a cancel, a foreign peer that returned before the coin's return was final still found the channel paused until then. It has signed, so BOLT 2 gives it no abort, and we could not sign for a request that we had answered as cancelled.

**Fix** (`splicing/withdraw.go`). A cancel now goes the way of the timeout. It begins the return and answers `no_answer`, and the request is `cancelled` once the return is final. A peer that comes back gets our signatures.
No later transaction carries the request out. `TestACancelledSpliceInPausesNoOtherImplementation`.

**Cost.** Such a cancel takes 3 blocks, and is lost if the peer is back before the return is mined. It needs format 8. `busy` was the first idea for the answer, but that promises that nothing has changed.

**A regression.** A tester saw that a splice whose cancel was lost could not be bumped by either end, since the request offered no share to a later transaction. That was never released.
Our own bump of the signed splice now takes the cancel back, once we sign its replacement (`splicing/rbf.go`). The peer's goes ahead without our request, so the cancel wins if that locks.
To clear the flag at our first signature would have been shorter, but the return can still win then, and the request would have been carried out in the replacement.
`TestASpliceInWhoseCancelWasLostCanBeBumped`, `TestARefusedBumpLeavesACancelStanding`, `TestThePeersBumpLeavesOutACancelledSpliceIn`.

## The return's fee

A coin's return was outside the request's fee limit, and a tester saw 5,072 sat paid against 5,000. The request now stores each return, at an estimate until a block shows its fee, and
may spend only the rest (`TestACoinsReturnCountsTowardItsSplicesFeeLimit`).

**Wrong first.** That still paid 3,043 sat against a limit of 2,494. BOLT 2 ends the dead candidate only by a replacement, which the channel's balance paid for, and the old test had looked only at the wallet.
That fee counts too. If the limit cannot pay for the replacement, the channel has an alarm until it is bumped. If it pays for that and not for the splice, the request fails.
