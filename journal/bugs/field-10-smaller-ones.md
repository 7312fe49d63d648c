# field-10: an invoice that can never be paid says "yet", dust stops a sweep and silences an alert, and a funding has no fee limit

**Found** by the model that tried other projects' field reports.

**Cause.** An invoice names only open channels, and its warning did not know that. A sweep had to take every coin. Any coin counted as free. A first payment's funding took any rate.

**Fix.** The warning says "never" if the invoice names no channel. A sweep takes the largest 1,450 coins. A coin counts as free if it could pay for a small settlement. No channel is opened unasked
while a plain funding would cost over a quarter of its size: the shard asks before it proposes, and the control group again when it builds.

**Not taken.** The tester's script wants that invoice paid. It cannot be: the hub tells its alias and its fee only when the channel is ready, and an invoice is signed once. A withdrawal
at the market's rate still has no limit, since somebody asked for it and can name a rate.

**Cost.** With the defaults, the smallest first payments are `unavailable` above about 330 sat/vB.

**Tests.** `TestAnInvoiceThatNamesNoChannelDoesNotSayYet`, `TestAStrangersDustHindersNothing`, `TestNoChannelIsOpenedUnaskedAtAnyPrice`.
