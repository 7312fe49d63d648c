# pouch-5: a phone that wakes with no network withdraws at the rate of the day that it fell asleep

**Found by** the model that tested the chain and the wallet.

**How it showed.** Suspended at 300 sat/vB and woken a week later at 2, with its server out of reach, a phone paid 217,200 sat for a withdrawal that should cost 1,448.

**Cause.** `Lookout.Priced` was true for good after the first answer. field-1 mended only the wake at which the server answers.

**Fix.** `Sight.Unpriced` holds from a start or a suspension until a server answers, and once the last answer is 10 minutes old. The answers of a server that is known to lag do not count, and void its earlier ones. At first they did count after a wake (`TestAStalledServerDoesNotPriceAWakingNode`).
The same mistake was in four more places, which had no guard at all: `RunSettlement` is refused, a scheduled settlement is skipped, and a standard splice and the opener's closing offer wait.
A server that answers but has no estimate also left the old rate in place. After a gap of a day the node now takes the rate that it would start with.

**Not taken.** Refusing as soon as the server is silent: a rate that is seconds old is as good as any, and a withdrawal has always outlasted a server's restart.
My first version asked the Lookout at the moment of the call. A stall inside a step would then have refused a call that should only wait, so it goes by the step's `Sight`.

**Cost.** A node that has no server makes no cooperative close as the opener. A server with no estimate leaves a rate of up to a day old (field-5).

**Tests.** `TestARateIsUnknownAfterASleepOrOnceItIsOld`, `TestAnOldRateIsNotTheMarkets`, `TestWhatHasNoDeadlineWaitsForTodaysRate`, `TestLastWeeksRateDoesNotStandInForAMissingEstimate`.
