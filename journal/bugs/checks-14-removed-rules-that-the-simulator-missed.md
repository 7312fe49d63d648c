# checks-14: the simulator missed some rules being removed

**Found by** the model that listed the gaps in the checks.

**Cause.** The simulator sees a wrong order only if money goes wrong, and some thefts need more seeds than CI's 32. No test ran the corners `payouts` and `absences`.

**Fix.** `TestPayoutsAndAbsencesKeepThePromises` runs those corners. For the rest, what matters is whether any test in CI notices. So these rules were removed again, one at a time.

| Removed | What fails |
| --- | --- |
| A move's target holds letters until the cut | `TestEachPartyFailsAtEveryTurnOfAMove`, and 19 of the 40 seeds of `TestMovesUnderCrashesAndABadNetwork` |
| Stubs are stored in full | 8 of those seeds |
| A merge needs both shards at one block | `TestShardsRowsMergeOnlyAtTheSameBlockAndAfterTheSameRecoveries` |
| The target continues the source's count of overrides | **No test of the package did.** `TestASplitDoesNotEndTheDoubtOfAnOverride` was added, and fails |
| The limit on strangers, or only its hub-wide sum | `TestManyStrangersTogetherStealNoMoreThanTheLimit` |
| A forward's commitment is due 144 blocks before its timeout | `TestACommitmentThatIsOnTimeLetsTheTimeoutBeOnTime` |
| A claim is urgent once its commitment is mined | `TestTheHeightsOfAnHTLC` |
| A peer's word does not release a stale commitment | `TestNothingButTheOperatorReleasesAStaleCommitment` |
| A stale hub collects with its payee's preimage | `TestARestoredHubCollectsAForwardWhosePayeeHasClosedAYoungerChannel` |

The rules of eviction were not removed again. Each that the simulator missed had [already failed a test of the rig](../offline-channels.md#the-checks).

**What stays.** The simulator itself is no keener. The tests of the two deadlines check how they are computed, and would not notice a caller that stopped asking.
