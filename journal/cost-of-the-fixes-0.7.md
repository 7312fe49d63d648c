# What the fixes of 0.6.0's worst bugs cost the main job

**On the main job's rush they cost up to 3% of the hub's CPU, which is within the spread of the runs.** Each bug's own file says what it costs in waits, formats and upgrade steps.

## The rush

    SPLICED_CURVE=avx2 splicelab bench rush.toml --hub-cores 6 --load 1.2

The two sides ran in turn on one host of 32 cores, with 50,000 channels, the file's seed, and each side's own peers. No payment failed, and every audit was exact.

| Pair | Code | CPU for a payment | Median / p99 of clear payments, ms | p99 of splicing ones, ms | The cores waited for their host | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 521 us | 382 / 1,105 | 1,251 | 93 s | Failed |
| | 9587f380 | 525 us | 339 / 800 | 771 | 10 s | Passed |
| 2 | 0.6.0 | 516 us | 341 / 752 | 763 | 11 s | Passed |
| | 9587f380 | 519 us | 346 / 767 | 766 | 13 s | Passed |
| 3 | 0.6.0 | 489 us | 319 / 743 | 730 | 2 s | Passed |
| | 9587f380 | 503 us | 329 / 753 | 734 | 2 s | Passed |

The ratio of the medians is 1.006, and of the pairs 1.008, 1.006 and 1.029. The first pair's verdicts differ by its host, and are no gain.

## The whole job

`harbor.toml --hub-cores 6 --load 1.25` ran twice, on different hosts, with AVX2 and fresh seeds. Both audits were exact.

| Code | Withheld by the host | Result |
| --- | --- | --- |
| 7d023cb3 | 45% of the hub's cores | **Failed.** It carried 2,511 payments a second, and 60% of the payments failed. No machine took its network for full |
| 9587f380 | Under 1% | Passed, at 6,803 a second and 588 us. The p99 was 639 ms, or 779 on splicing channels, and 7 of 2.0 million failed |

The highest load that passes was not searched for.

## Not measured

- **Phones with no vault no longer use delayed refunds** ([roll-9](bugs/roll-9-a-phone-with-no-vault-cannot-refund.md)), and the lab's phones have none. With three candidates and amounts above dust, those had saved [10 to 18% of the CPU](delayed-refunds.md). The rush shows little of that, and `three-candidates.toml` was not run.
- Named peers now lease their cover for closes, so `rush-outside.toml` should be run.
- The vault's wait for its standby, the keepers' extra flush, and the extra replicated write of a named token's spending.
