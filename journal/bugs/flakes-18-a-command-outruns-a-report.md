# flakes-18: an operator's command outruns a machine's report

**Fixed.** `TestARollingUpgradeFromTheLastRelease` failed once. It follows the manual: restart machine 2, wait there with `cluster status --wait`, and run `cluster finalize` on machine 0. That was refused, since "machine 2 has not joined".

The test was right. Machine 2 had joined, but machine 0 judges by reports, and needs one that echoes its own since the link came up. Making machine 0 disbelieve machine 2 for the first 9 s of a link gave the same failure, and the fix passed under that.

`cluster finalize`, `cluster add` and `cluster split` all judge the other machines by their reports. Each now waits up to 10 s for them before it refuses (`node/reports.go`). `cluster drain` already waited.

We also thought of having `cluster status --wait` wait until every other machine had echoed its report. That needs a new field, which 0.5.0 does not send in the upgrade that matters.
