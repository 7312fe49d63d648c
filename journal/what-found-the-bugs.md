# What found the bugs

The first whole build passed the demo at its first run, and the main benchmark a few minutes later. It had over fifty bugs. None of them was
found by a benchmark, which is the reason for this page: it says where to spend the next hour.

| Method | Typical finds |
| --- | --- |
| The simulator, first 1,200 seeds | A payment reported as failed and then paid, by two routes. A rolled-back phone publishing a revoked commitment. A panic while claiming an HTLC |
| The simulator, in the tens of thousands | See below |
| A fault at every message, on the rig | A lock that crossed a half-signed replacement. Honest members dropped for seeing a double spend before the hub did |
| Reading by a model that had not written it | An unfunded channel's close reaching the wallet. 54 bytes that allocated 96 MB. One member pinning a settlement for good. A crash from a request and a cancel in one step |
| The outside check | A phantom channel after an abandoned open. A close that refused the peer's payments while it waited for a splice |
| Varying a test that passed | An override that reused a Raft term |
| Core Lightning and lnd | Forwarding by real short channel id. A `channel_update` that lnd drops. An `stfu` sent too soon |
| Fuzzing | Nothing |

## What only large numbers found

| Seed | Fault |
| --- | --- |
| 1800 | A replacement was signed and broadcast in the step whose lock erased its commitment. It could not confirm, but the second promise was broken |
| 8462 | A deposed leader read the answer to its successor's letter |
| 12546 | Hanging up waits at the gate, like any effect. When leadership ended first, the effect was discarded and the link stayed open with nobody reading it, so the peer never looked for the new leader. Three more seeds of 22,000, one of them a force-close, passed once this was fixed |
| 15547 | An acceptor with no balance forgot an unconfirmed channel on the peer's error, as it had nothing to lose. The opener had: restored from its seed, it needs the acceptor's commitment |
| 44077 | An HTLC worth claiming, but too small to carry any bid, held an anchor coin for ever. This one has no test of its own |
| 2406 | A deposed leader saw its successor's splice in a block and raised the alarm. The alarm now waits at the gate. Found only after a review had tightened the simulator's check |
| 25929 | A control leader that crashed while catching up had stored its place in the chain, but not the confirmation that it had seen there. The settlement never ended |
| 87967 | A hub that had just frozen a channel ignored a revocation that crossed it. Its numbers then vouched for the phone's old disk, and its error made the phone publish a revoked commitment |
| 54131 | A shard three blocks ahead of the wallet released a coin that it had spent, and was granted it again. Its HTLC claim could never confirm, and 9,313 sat were lost. We had seen this race when designing the two groups, and closed it only for start-up |

**The first fix for 1800 was wrong.** It aborted the round. If the peer had signed first it could not drop the candidate, and went on requiring our
signatures for it. The rig's tests passed, and so did the seed; about one seed in 1,500 then failed. The fix that stands signs nothing and lets the
lock end the round.

Four more failures were the simulator's own, and [test-changes.md](test-changes.md) has their review.

| Sweep | Commit | Seeds run | Failed | Causes |
| --- | --- | --- | --- | --- |
| 1 | 2dfed6a | 22,000 | 9 | 6 |
| 2 | After those fixes | About 55,000, then stopped | 39 | 3, nearly all the wrong fix |
| 3 | 3309826 | About 100,000 | At least 9 | 5 |
| 4 | 3b31024 | 100,012 | 0 | |

Each sweep found faults at about one in 100,000 that the one before had not, so the clean fourth does not say that none is left. The sweeps
and the ten breaks took 184 core-hours, about half of it on hosts that stood idle while we read traces.

## The pattern

Most of the node's faults came from one thing: a step handles many events and writes one record, so a fact can be made and unmade before it
is ever on disk, and an effect can be queued and then discarded. The gate makes "store, then send" automatic. It does not help when the same
record deletes what was stored, or when the discarded effect was a clean-up.
