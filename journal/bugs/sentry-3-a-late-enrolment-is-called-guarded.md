# sentry-3: a channel that enrols after its close is called guarded

Found by the model that tested the tower, on the real programs. The tower did nothing about a commitment that was mined 3 blocks before the enrolment, and the hub took back 300,000 sat.

**Cause.** The tower kept a commitment only if an enrolled channel matched it, and did not say since when it had watched.

**Fix.** It keeps every commitment for 4,032 blocks, up to 262,144 outputs. A new or upgraded tower also reads the last 2,016 blocks, as far as its node has them. Its report says from which height it is complete.
A phone that has seen a close wants that in the report. One that has not, and could have missed it, wants that height low enough. The second check cannot be made of a tower of 0.6.0.

**Tests.** Those of `stray_test.go`, and `TestAPhoneThatStopsForGoodWheneverItIsGuardedLosesNothing` in the four lives with another or a new tower.

**Cost.** A row for every force-close on the chain, for four weeks. An upgraded tower reads 2,016 blocks again, beside its other work ([sounder-5](sounder-5-a-tower-falls-behind-the-pruning.md)).
