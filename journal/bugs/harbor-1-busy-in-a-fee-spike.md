# harbor-1: in the main job's fee spike some payments are `busy` for 24 s

**Found by** running `harbor.toml --scale 0.3` at 6e0f5a8.

**How it showed.** Two runs of two were exact, and failed only the p99 of paused payments: 23.7 and 24.1 s, against 6 s. 5e3de31 had 1.7 s in one run, on a host so busy that it missed other limits.
So it came with the fixes since then.

In the second run every `busy` fell between 120 and 160 s, while the market went from 5 to 30 sat/vB. 107 payments, from 93 channels and of 1 to about 14,000 sat, were refused for over 5 s. Those that were looked at got
through together, at about 152 s. Six had also met a pause, which is 1% of that class.

**Cause,** as reproduced in the rig; the run's history does not give a refusal's text. The limit of 100,000 sat on small payments judged those in flight by the present market. After the rise, one held order
of 250,000 sat had a prepaid claim under the market, and so counted as small. It filled the limit alone, and shut every small payment out until it was settled, up to 30 s later.

**Fix.** A payment that was worth claiming when it was taken does not count as small afterwards. Refusing others would not save it. What a rise does to such payments is [money-5](money-5-small-rise-gives-up-payments.md).

**Test.** `TestAHeldPaymentShutsNoSmallOneOutAfterARiseInFees`.

**Cost.** The mark is not stored, so after a restart such a payment counts again until it ends.
