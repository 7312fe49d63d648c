# seams-1: a cancelled splice-out keeps its money if its replacement is over the fee limit

**Found by** the model that tested the fixes of splices and closes. With a limit equal to the quote, or after a rise in fees, nothing replaced it, and nothing said so. It blocked every splice and the cooperative close.

**Cause.** The replacement's rate was rounded up to 1 sat over the old fee, was at least the market's, and kept a mempool's step over a transaction that no mempool has. Over the limit, it was silently given up in each block.

**Fix** (`channel/clearing.go`). It pays the market, or as near as the limit allows, down to the old fee exactly. Two more of the kind came up by reading. A new request that could not afford the replacement's rate made that fail, and is now left out.
If the peer had joined, we owed its share of the fee too, though it brings that again. A replacement that fails or is under the market has an alarm at once, which is also the reason of a queued request.

**Tests.** `TestACancelledSpliceIsReplacedWithinItsFeeLimit`, `TestANewRequestDoesNotHoldUpTheEndOfACancelledSplice`, `TestACancelledSpliceThatThePeerJoinedIsReplaced`, `TestACancelledSpliceThatCannotBeReplacedHasAnAlarmAtOnce`.

**Cost.** In a dear market the replacement pays the whole limit.

## The next splice no longer waits

In a market over the old limit, the user's next standard splice waited behind the cheap replacement and failed after a day, though its own limit paid the market. It now takes the replacement's place, for the fee of a splice of its own,
and so frees the money (`overtakeClearing`, `TestTheNextSpliceTakesThePlaceOfAReplacementThatPaysUnderTheMarket`). That is the only further budget that a user has agreed to.

## No fix is possible for the rest

In a market over what the limit pays for, the replacement waits in the mempool, and the money with it (`TestOpenBugACancelledSpliceOutHoldsItsMoneyInAMarketOverItsLimit`, and the script's `rise`). It ends when fees fall, or by `BumpSplice`.
The peer has signed, so it must keep a commitment on the cancelled splice until the funding is spent, and that commitment cannot pay out money that the splice removes. To get the spend mined we would have to break the user's fee limit.

**A second model tried to refute this**, by reading. The peer cannot drop the candidate on our word: we could sign it later, and all its commitments on it would be revoked. A cooperative close beside it would pay the market's rate, as `BumpSplice` does already.
The argument stood.
We could revoke the candidate by giving the peer our key of its funding. The peer would then have to watch for it for the channel's whole life, and a restored copy of ours that signed it would lose the whole channel. That was not built.

**The cure that needs no fee was then built, and failed.** Between spliced ends, both dropped the candidate at the canceller's `tx_abort`. In the expected failure's scene the channel was free at once, and paid both ways.
The canceller then completed the cancelled splice with the signature that it had been sent, and had it mined. Its peer had 1,000,000 sat in the channel, and had recovered nothing 2,100 blocks later. That trades a wait for a loss, so it was dropped.
