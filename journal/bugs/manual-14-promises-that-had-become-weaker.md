# manual-14, manual-18, manual-19, manual-21, unlisted-44: promises that had become weaker

**Found by** the models that compared the manuals of 0.3.0 and 0.4.0, and listed the journal's open remarks. We checked each item against the code.

| Bug | The item | How it has ended |
| --- | --- | --- |
| manual-14 | An override froze an idle group | Fixed as [stale-4](backups-10-one-stale-disk-in-a-move.md) |
| manual-14 | An override lost moved channels | Fixed as [moves-1](moves-1-an-overridden-target-loses-the-moved-rows.md) |
| manual-14 | The export can differ, and an overridden shard waits for others | The first is merge-1. The second is the price of never having two owners of one slot, and has its own known issue |
| manual-19 | Two limits had left exposure.md | The page was in error. `ReceiveFee` still refuses that feerate, and `piledUp` still claims those payments. Both sentences are back |
| manual-19 | A call in a short freeze escapes a refusal | The page was in error, since the kernel's dating is still in use. api.md says so again. The rest is [payments-4](payments-4-held-call-pays-after-a-failure.md) |
| manual-19 | `retry_after_ms` reaches 20 s, and admitted payments 30 s | A shorter wait was [built and measured](../admission.md#what-to-steer-by), and spends more of the hub on refusals. The 30 s are [unlisted-27](unlisted-27-admitted-payments-take-30-s.md) |
| manual-19 | A restored copy closes its channels | No fix is possible. A peer that agrees with a current copy sends the same bytes as one that lies to a stale copy, and going on with the second forfeits the channel |
| manual-19 | Peers of 0.1.0 and 0.2.0 are refused, and the load has another unit | Neither is a bug. The first was announced, and the second corrected a mistake |
| manual-21 | Three losses had left the known issues and the tests | Fixed. All three are listed, and [checks-4](checks-3-checks-that-had-been-loosened.md) brought their expected failures back. The losses themselves are [unlisted-5](unlisted-5-losses-that-stay-open.md) |

**manual-18 is given up.** A quoted first payment is refused if the feerate has risen over 2.3 times. We had the hub honour every quote. The payment then arrived, but after a rise from 5 to 50 sat/vB the sale cost the hub 5,638 sat net.
Quotes are free, so a stranger can keep a stock of them for the next spike. Eighteen such sales would reach the limit on losses, which stops all sales for two weeks. The refusal is retryable and moves no money.
The higher price is the miners' fee, and the buyer's own fee limit bounds it. `TestOpenBugAQuotedFirstPaymentIsRefusedAfterASteepRise` shows the bug.

**unlisted-44 is given up.** At 30 sat/vB a channel holds ten payments of 10,000 sat at once. They are not worth claiming, so they count toward the 100,000 sat that a close may lose.
We lifted the limit on fees, which alone did not help, and then raised that on small HTLCs to 500,000 sat. All 50 payments were taken. But a peer could then have five times as much in HTLCs that we would not claim, and make a commitment burn 378,605 sat.
An honest peer's HTLCs are the same as a thief's until it closes, so whatever room one gets, the other can take. `TestOpenBugHighFeesLimitThePaymentsBetweenHonestEnds` shows the bug.
