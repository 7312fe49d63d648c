# known-19: a settlement drops sleeping members round after round

**Known** from the journal, and reproduced by the model that tested splices: 6 or 7 of 12 phones were dropped, though none slept for longer than the wait.

**Cause.** All the waits for one transaction came from one allowance of three. A single round has four steps. Once it was spent, each round dropped whoever slept, and each drop caused a round.

**Fix.** A step for which everybody came is not counted. A member that has come when woken is waited for also after the allowance, up to 15 waits in all.

With no bound at all, members that vanish one in each round could hold up a replacement, which cannot be halved, for hours.

**Test.** `TestWaitsForWhichEverybodyComesAreNotCounted`. **Cost.** Members that keep coming late can hold up a transaction for 5 minutes by default, where it was one.
