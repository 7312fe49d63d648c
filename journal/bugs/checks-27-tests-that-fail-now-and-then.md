# checks-27 and checks-30: tests that fail now and then

**Found by** the model that listed the gaps in the checks. This entry only takes stock, and no test changed for it.

**checks-27** names three failures, which were all mended before 0.4.0: a damaged log that was refused too late (9958e971), the migration's starved test (09b41f02), and a test that wiped a founder too soon (5f3e01fc).

**checks-30** names tests that fail on a busy host.

| Tests | Mended | What stays |
| --- | --- | --- |
| The lab's tests of hosts and of new users | [A wrong scene](flakes-1-a-host-is-lost-before-the-hub-is-back.md), [a wait that starved its step](flakes-2-the-wait-for-a-step-starves-it.md) and [CI's own load](flakes-9-the-simulations-starve-the-real-clock.md) | Other programs can still starve them |
| `TestARecordOfAnySizeIsCommitted` | [A bug of the product](flakes-4-an-election-discards-a-long-record.md) | The same |
| `TestTwentyFourMachines` and `splicelab demo` | Nothing of their own | The same |
| Those with Core Lightning | Nothing | [The hub rightly drops a starved peer](flakes-3-core-lightning-is-not-dialled-again.md) |
| Two tests of restarts, and `TestASuspendedPayerKeepsItsChannel` | [The likely causes of the first two](known-26-tests-of-replication-fail-on-a-busy-host.md) | The third's one failure has no known cause |

**Why they stay.** These tests run on the real clock, against the product's own timeouts. Only a longer limit or a skip would let a starved run pass, and both are looser checks.

**Evidence.** The packages `replica`, `bench` and `migrate` passed all 11 logged runs of this round. `cmd/spliced` passed 9 of 11, and neither failure was of a test that is named here. So few runs cannot rule out a failure in one of twenty.
