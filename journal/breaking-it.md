# Can the tests fail?

A fault test that passes proves little until it has been seen to fail. So we broke the node in ten ways, one at a time, at commit f4e542a,
and ran the same packages against each, and against an unbroken copy. Two tests failed on the unbroken copy too, and are not counted below
unless their reason was the break: a new test that was ahead of its fix, and two of the outside check's doctored records.

"Rig" counts the failing tests of `channel`, `settlement` and `shard`. The simulator is `TestSeedsKeepThePromises`, the lab `TestWorkloads`,
and outside `TestSmallRun`.

| Break | How | A directed test that caught it | Rig | Simulator | Lab | Outside |
| --- | --- | --- | --- | --- | --- | --- |
| Send before the flush | The gate opens at the proposal | `TestLeaderDoesNotWaitForItsOwnDisk`, and 6 more in `replica/core` | Has no real gate | Yes | Yes | Yes |
| Release an input signature early | A member signs inputs with its `attempt_signed` | `TestHazard19AnyCandidateOfASettlementCanWin` | 54 | Yes | Yes | **No** |
| Skip a candidate when signing | Both ends sign and require only the newest | `TestFlowMultipleSplicesWithConcurrentSpliceLocked` | 8 | Yes | Yes | Yes |
| Forget a signed candidate | A disconnection drops them all | `TestHazard19AnyCandidateOfASettlementCanWin` | 54 | Yes | Yes | Yes |
| Lock at 2 confirmations | | `TestFromRequestToLock` | 5 | Yes | Yes | Yes |
| Forward twice | A new leader reads its last letter again | `TestHazard32And34AForwardIsResolvedExactlyOnce` | 13 | Yes | Yes | Yes |
| Vote from an old disk | A restart ignores the others' logs and terms | `TestNothingReleasedIsLost`, and 3 more in `replica/core` | Has no Raft | Yes | **No** | Yes |
| Drop a payment during a pause | `Offer` says yes and does nothing | `TestAPaymentDuringAPauseIsRefusedAsRetryable` | 4 | Yes | Yes | Yes |
| Let a pause run on | 17.5 s in place of 1.75 | `TestHazard03AMemberStallsAtEachStep` | 8 | Yes | **No** | Yes |
| Let a deposed leader answer | `Fence` does nothing | `TestThawedLeaderAnswersNothing` | Has no Raft | **No** | **No** | Yes |

Every break was caught by a directed test and by at least one whole-run check, and no whole-run check caught them all. The outside check
cannot see the order of messages. The lab's workload in CI allows long pauses so that it asserts no speeds, and does not depend on the restart
rule. The simulator noticed the old disk only as a hub that stopped making progress, at seed 56.
