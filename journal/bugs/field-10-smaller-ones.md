# field-10: an invoice that can never be paid says "yet", dust stops a sweep and silences an alert, and a funding has no fee limit

**Found** by the model that tried other projects' field reports.

**Cause.** An invoice names only open channels, and its warning did not know that. A sweep had to take every coin. Any coin counted as free. A first payment's funding took any rate.

**Fix.** The warning says "never" if the invoice names no channel. A sweep takes the largest 1,450 coins. A coin counts as free if it could pay for a small settlement. No channel is opened unasked
while a plain funding would cost over a quarter of its size: the shard asks before it proposes, and the control group again when it builds.

**Not taken.** The tester's script wants that invoice paid. It cannot be: the hub tells its alias and its fee only when the channel is ready, and an invoice is signed once. A withdrawal
at the market's rate still has no limit, since somebody asked for it and can name a rate.

**Cost.** With the defaults, the smallest first payments are `unavailable` above about 330 sat/vB.

**Tests.** `TestAnInvoiceThatNamesNoChannelDoesNotSayYet`, `TestAStrangersDustHindersNothing`, `TestNoChannelIsOpenedUnaskedAtAnyPrice`.

## The dust came back with the default fee limit

**How it showed.** 0.5.0 gave withdrawals a default fee limit. 1,450 coins of 546 sat are each worth their own fee, but together they cost more than that limit, so `withdraw all` was refused.
`TestAStrangersDustHindersNothing` missed it, because its helper lifts the limit.

**Fix** (`wallet/withdraw.go`). A sweep drops its smallest coins until its fee fits. It drops none over 5,000 sat, since a caller who asks for everything must not be left with real money unawares. It is refused as before if that is not enough.
A stranger can still cause that refusal with several hundred larger coins, which is a gift of millions of satoshis.

The bound was at first only on each coin. A wallet of one 50,000 sat coin and 1,400 of 3,000 sent 1% of its money, and the answer did not show that. Now a sweep is refused if it would leave more than it spends, and its answer has the sum that it has left out.

**Test.** `TestAWithdrawalOfEverythingLeavesOutOnlyDustToKeepItsFeeLimit`.
