# harbor-1: in the main job's fee spike some payments are `busy` for 24 s

**Found by** running `harbor.toml --scale 0.3` at 6e0f5a8. **Open.**

**How it showed.** Two runs of two were exact, and failed only the p99 of paused payments: 23.7 and 24.1 s, against 6 s. 5e3de31 had 1.7 s in one run, on a host so busy that it missed other limits.
So it came with the fixes since then.

In the second run every `busy` fell between 120 and 160 s, while the market went from 5 to 30 sat/vB. 107 payments, from 93 channels and of 1 to about 14,000 sat, were refused for over 5 s. Those that were looked at got
through together, at about 152 s. Six had also met a pause, which is 1% of that class.

**Likely cause, not proved.** A limit of docs/exposure.md, on the channels of a few busy merchants. At 30 sat/vB a payment under 16,800 sat counts toward the 100,000 that a channel may hold. The history does not
give a refusal's text, so it does not say which limit.

**Not tried.** Any fix. The limits stop thefts, so they stay. It has no test: the run takes 6 minutes.
