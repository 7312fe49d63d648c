# signal-1: one lying server's estimate lost a claim, beside an honest server

This also ends signal-2 to signal-7. The model that attacked the fixes for fees and waits found them all.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| signal-1 | A paid invoice of 400,000 sat was taken back | The lower median of two estimates is the liar's, and only the acceptance of a payment read the higher | The choice to publish goes by the highest. So does a bid that is short of time or has been passed over, up to 5% |
| signal-2 | No warning of a flood, and the cheat succeeded | One server with no gap was enough | Ended by the fix of [watch-6](watch-6-a-wait-does-not-hear-the-hub.md) |
| signal-3 | A penalty paid half of the channel | An estimate counted only once its server's whole search had ended, so the quickest server set the rate alone | It is read in the greeting. Until every independent server has given one or failed, the rate is unknown and capped |
| signal-4 | hunches-2 was back in the first seconds of a run | The same | Payments wait up to 6 s for those estimates |
| signal-5 | An outage of the phone, or one "server busy", excused the honest server from a wait | Any timeout or throttling was an excuse | Silence counts only while another server answers, and throttling only the second time |
| signal-6 | 250 dust payments kept runs of 30 s from seeing a cheat | Four transactions were proved in each two round trips | The batch grows to 256 while they are small |
| signal-7 | A coinless phone that had lost its estimate published its commitment, and lost the payment | The choice took a guess for the market | With no estimate it relies on the claim window |

**Tests.** `TestAClaimFollowsTheHigherOfTwoEstimatesWithinATwentieth`, `TestACoinlessPhoneWithholdsItsCommitmentByTheHighestEstimate`, `TestTheQuickestServerDoesNotSetTheRateAlone`,
`TestAnOutageOfThePhoneExcusesNoServer`, `TestOneBusyAnswerExcusesNoServer` and `TestDustDoesNotOutlastAShortRun`.

**A wrong guess.** The higher estimate was first followed up to what the deadline makes due. For a claim that is soon half of the amount, which a liar could then have burnt.

**Cost.** A second independent server that hangs delays the first payment of a run by 6 s, and not 3. One that throttles us makes the waits of short runs fail.

**Left.** Payments now [wait for a slow server](auction-3-five-that-stay-open.md) for up to 20 s. If the honest server throttles the phone or is out of reach, they are accepted on the liar's estimate.
On mainnet they must now also prepay [what the last blocks have paid](../bidding-on-credit.md#what-blocks-have-paid), which ends that for a spike that is three blocks old.
No fix is possible for a younger one, or on a test network. The phone then has the same inputs as from a lone honest server in a calm market, so refusing would let one server's outage stop all payments.

Some of these fixes were incomplete: see [daily-1](daily-1-a-disputed-estimate-and-a-false-excuse.md).
