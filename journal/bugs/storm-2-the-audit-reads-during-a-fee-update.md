# storm-2: the audit finds that the two ends differ in their commitment numbers

A tester saw this on most of 3,000 channels, whenever the phones were nearly always offline and fees had risen for good. We repeated it on 1,121 channels.

**It was a race in the lab, and the node was right.** All phones connect at the end of a run. The hub then owes each an `update_fee`, and puts it off for 1.5 s in the hope
that it can share a payment's commitment. Meanwhile the channel looked idle. So the drain ended after 2.0 s, and the audit read one end before that round and the other after it.

A channel now shows `FeeUpdateDue`, and the drain waits for that too. The audit's rule is unchanged. The same workload then drained in 4.0 and 4.6 s, and both audits were exact.
`TestAnIdleChannelSignsNothingMore` fails without the change.
