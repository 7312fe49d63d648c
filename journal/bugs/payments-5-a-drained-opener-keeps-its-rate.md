# payments-5: a drained opener never raises the commitment's rate

**Found by** the model that tested payments.

**How it showed.** With the opener's side spent, a market that went from 2 to 6 sat/vB left the commitment at 5. The phone refused every payment as `busy`, and its force-close was never mined.

**Cause.** The rate rose to its full aim, with a buffer for twice that again, or not at all.

**Fix.** If the aim leaves the opener nothing to send, it goes to an eighth over the market, or as near as its whole balance pays for with one more HTLC (`Channel.affordable`). That may take its reserve, which
every spliced peer already allowed. With other peers the rule is unchanged, since they have coins and lnd would fail the channel.

**Test.** `TestADrainedOpenerFollowsTheMarketAsFarAsItCanPay`, for each end as the opener.

**Cost.** In a spike a drained opener has less at stake than its reserve. Its bond still holds.
