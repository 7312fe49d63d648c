# beacon-1: a lying server that speaks first set a light phone's bids

This also ends beacon-2 to beacon-6. The model that attacked the fixes of [daily-1](daily-1-a-disputed-estimate-and-a-false-excuse.md) found them all. The first and the fifth were regressions of those fixes.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| beacon-1 | A penalty burnt half of the channel in 0.7 s | The liar showed old blocks six at a time, and each batch counted as having passed over the last bid | Blocks that come before every server has shown its chain pass over no bid of the same run |
| beacon-2 | A claim of 400,000 sat was lost | The run's one raise was priced on the low lie, and the honest estimate caused no new bid | A run's bid is priced again from the one before it, whenever either estimate rises |
| beacon-3 | The same, with an estimate just over our last bid | Only a bid that paid the *present* lower estimate could refute it | Every bid has paid that of its own time, so the condition is gone |
| beacon-4 | `WaitCurrent` succeeded after an outage of 6 s | A ping that outlasted the outage proved that the network had been up | Each answered ping has the awaited server tried again, and only two such failures excuse it |
| beacon-5 | One busy server stopped withdrawals for a whole run | The rate was unknown while any estimate was awaited | It is unknown only if it is over 50 sat/vB, and payments do not wait for a server that throttles |
| beacon-6 | The penalty burnt half while the honest server had no estimate, or was behind | The liar's estimate was then the only one | A close believes one of several servers only up to 50 sat/vB, or 5% of what it claims |

[A later model](../bidding-on-credit.md) has replaced the rule and some of the tests below.

**The rule** (`onchain/fee.go`). A bid with a deadline follows the highest estimate, up to a ceiling that only blocks can lift. That replaces four conditions on when the higher estimate counted, each of which a liar could steer.

**Tests.** `TestNoLiarLosesAClaimOrHasItPayFarOverTheMarket` plays 200 seeded liars. The directed ones are `TestOldBlocksThatAreShownLateRaiseNoBid`, `TestBlocksMayBeOldUntilEveryServerHasShownItsChain`, `TestALiarThatSpeaksFirstAndJustOutbidsUsLosesNoClaim`, `TestAShortOutageExcusesNoServer`,
`TestABusyServerLeavesTheRateKnownButUnseconded` and `TestAnEstimateThatNoServerSecondsBurnsLittleOfAClaim`.

The seeded liars found one more way: an estimate a tenth under the market, given first. The honest one was then too small a rise to bid again for. The first dispute now always causes a new bid.

**Not chosen.** Raising no bid while a server announces a higher tip: a liar could announce one for ever. Refuting once in a run: the liar could use that step up on a low estimate.

**Cost.** A server that estimates far too much now costs its 5% at the first bid, and not only after a missed block. In return a low liar cannot waste the first run, which may be the only one.
Beside a server that hangs, a block of a run's first minute raises no bid of that run. With one of two servers off, in a market of over 100 sat/vB, a claim that costs over 5% needs a second run.
While the honest server is awaited, a liar can price a withdrawal at up to 50 sat/vB, within its fee limit.

**Left.** While the honest server has no estimate at all, a low liar holds a bid to what the deadline makes due, as a phone's only server can.
