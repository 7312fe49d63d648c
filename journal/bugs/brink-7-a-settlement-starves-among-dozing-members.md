# brink-7: a settlement starved while its members kept dozing off

**Found by** the model that tested the hub at its limits, as a lead.

**How it showed.** 600 members were awake at the order, and each was suspended every 25 s or so. Their two settlements were drafted again and again.

**Cause.** A member that falls silent just after a step is dropped within seconds, unless a fifth of the members have slept. Among 300, a few doze off in every round, which is far under a fifth. So every round lost one, and needed another.

**Fix.** A settlement also waits for everybody once three members have fallen silent after a step, and come when woken.

| One run each, on the real programs | The large transactions were out after | Transactions |
| --- | --- | --- |
| Before | 70, 78, 88 and 90 s | 8 |
| After | 36 and 49 s | 3. One member was dropped before three had come |

**Test.** `TestOnceAFewMembersHaveDozedOffTheNextIsWaitedFor`. The workload is [dozing.toml](../scenes/dozing.toml).

**Cost.** In such a settlement, a member that has gone for good holds the others up for `settlement.wait_for`.
