# links-5: after a splice, Core Lightning holds us to other reserves

**Found by** the model that tested the connectors, whose script was lost, and again by the one that tested the edges, as edges-5. Each case was shown with Core Lightning itself.

**Cause.** It moves both reserves to 1% of the new capacity at the lock, and applies that from its next connection. It also aborts its channel process at any commitment whose fee takes an opening peer under its reserve.
We had taken any peer that splices to bear that, as eclair does.

| How it showed | Fix | Test with our own peer | With Core Lightning |
| --- | --- | --- | --- |
| Its splice-in raised the reserve over what we, the opener, had. Nothing could be paid either way, and a payment in flight closed the channel | That splice is aborted, with the amount that we need | `TestCoreLightningsSpliceMayNotLeaveUsUnderOurReserveAsTheOpener` | `TestCLNMayNotRaiseOurReserveAboveOurBalance` |
| 45 of its payments crossed our last one, and its process aborted on every connection (edges-6) | The room for crossing payments is kept above the reserve, as for lnd | `TestCrossingPaymentsLeaveTheOpenerWhatOtherNodesDemand` | `TestCLNPaymentsCrossOurLast` |
| After a splice-out and a splice-in it spent down to the lower reserve, and we refused what it had signed | The peer's reserve never rises | `TestCoreLightningMaySpendDownToAnEarlierReserve` | `TestCLNSpendsDownToAnEarlierReserve` |
| It paid from the reserve of its own open splice-out, and we refused what it had signed (edges-7) | That HTLC is taken, and failed | `TestAPaymentFromTheReserveOfCoreLightningsSpliceOutOnlyFails` | `TestCLNPaysFromTheReserveOfItsSpliceOut` |
| After our splice-out of everything it could pay nothing, since we could not pay for one more HTLC (edges-10) | As the opener we keep the fee for five | `TestASpliceOutOfEverythingLeavesCoreLightningAbleToPayUs` | `TestCLNPaysAfterWeSpliceOutEverything` |
| During our splice-out we spent down to the candidate's reserve, and it held us to the present one (edges-11) | We keep the higher until the lock | `TestOurOpenSpliceOutKeepsThePresentReserveWithCoreLightning` | `TestCLNHoldsOurSpliceOutToThePresentReserve` |
| By its source, it refuses even a cut of the fee from an opener that is short | No cut while the fee would still take our reserve | `TestAnOpenerUnderItsReserveCutsNoFeeWithCoreLightning` | |

**Telling it apart.** The brief wants that splice-in to succeed with other nodes. No feature bit marks Core Lightning, but it keeps its funding key in a splice, where eclair and spliced change theirs.
Another node that does so only has such a splice refused.

**Not changed.** After a splice-out it may hold us to the earlier, higher reserve, and hang up on a payment. It takes that on the next connection (`TestCLNHoldsUsToAnEarlierReserve`). To keep the higher one until then could hold back
a channel's whole balance for weeks. Our splice-in that leaves it, as the opener, under its own reserve was tried, and payments to it went on.

**Wrong first.** I held back only the fee update, and let the splice through. Core Lightning could then pay nothing, by its own rule.

**Cost.** As the opener we keep up to 1% more of a channel with Core Lightning. A channel that an earlier release has left under its reserve cannot be mended from our side, since the peer takes no commitment: it must be closed.

## Given up

It leaves its own open splice-out out of its balance altogether. A payment of more than that splice leaves it makes a commitment that cannot exist, which no answer of ours can mend. The manual says not to pay from it until the lock.

`TestOpenBugCLNStopsTheChannelByPayingMoreThanItsSpliceOutLeaves` shows what is left, with Core Lightning 26.06. Release 26.12 has fixed it, and there the test requires that.
