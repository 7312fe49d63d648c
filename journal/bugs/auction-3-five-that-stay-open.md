# auction-3, auction-4, auction-5, auction-6 and auction-7: overpaid bids, a refused payment and a reserve counted twice

**Found by** the model that tested the latest fixes to a light phone's bids and to a hub's reserve. [One model](../bidding-on-credit.md) has since replaced the rules behind auction-3, auction-4 and auction-6.

## auction-3: a lone liar still burns half of a penalty with old blocks

With the honest server off, a liar showed 6 old blocks a second. A penalty's bid rose to 498,265 of 996,530 sat, with no block mined. This is the rest of lantern-1 and beacon-1, and 0.4.0 has it too.

**Cause.** `Backlog` advances only while a server is awaited, and for a minute at most.

**Fix.** A ceiling no longer depends on the blocks since the last bid. **Test.** `TestNeitherOldBlocksNorNewRunsRaiseABid`.

## auction-4: opening the app again quadruples a bid that missed no block

The first bid was made at the liar's old height, and the run then caught up. The next run, at once, paid 20% and not 5%. 0.4.0 pays half.

**Cause.** `lastAttempt` discounts the backlog only within a run. The stored bid keeps the liar's height, and should take the backlog's.

**Fix and test.** As for auction-3.

## auction-5: a woken payment of over 100,000 sat fails when one server is off or hangs

The payer of a coinless phone got `busy`. A retry worked 9 to 15 seconds into the run. It is a regression of 597f6cb6.

**Cause.** Payments are let in after `quotePatience`, and `passOn` refuses them while `Unquoted`, which lasts longer. The HTLC should wait until the server answers or is excused.

**Fix.** A phone with no reserve leaves `update_add_htlc` unread until the estimate comes or its server is excused, for at most 20 s of a run. The waits count that as a duty.
Keeping the committed HTLC instead would have needed a stored state. This also ends signal-4 for an honest server that answers at all.

**Test.** `TestAPaymentWaitsForAnEstimateThatIsToCome`.

**Cost.** Beside a server that hangs, a woken payment of any size takes 17 s, and the hub's later messages wait with it. That can leave the phone out of a settlement.

## auction-6: a high liar burns half of a late claim at its first bid

The app first ran after the deadline of an unspent HTLC. The honest server said 5 sat/vB, and the claim paid 200,000 of 400,000 sat. It is a regression: 0.4.0 pays 1,498 sat.

**Cause.** `lastChance` holds for ever past the deadline, and its cushion is now the ceiling for `Dearest`. It is partly a trade-off, since the hub could take the HTLC in any block.

**Fix.** Past the deadline, an estimate that another server contradicts has a credit of 5%. **Test.** `TestALateClaimFollowsOnlyAnEstimateThatNobodyContradicts`.

**On mainnet,** [the last blocks](../bidding-on-credit.md#what-blocks-have-paid) now bound the estimate, so that this claim would bid 62 sat/vB, or about 9,000 sat.

**Left.** Within that bound, and on test networks, a first run in the last 48 blocks still pays up to half. No fix is possible there: the same two estimates and the same blocks could come with a true high one and a false low one.
`TestOpenBugAHighLiarBurnsHalfOfALateClaim` shows it.

## auction-7: each move between shards counts a channel's close again

A hub that kept 4,000,000 sat kept 8,000,000 after `cluster isolate`, and refused withdrawals and first payments. By the code, that lasts for up to 144 blocks. It is a regression of 932606ee.

**Cause.** `forCloses` adds each shard's own peak, and the source's report outlives the move. The wallet should keep the peak of the sum of the latest reports, and a source should report anew at a handover.

**Test.** `TestMovesLeaveTheReserveAsItWas`.
