# checks-24: an expected failure that no list shows

**Found by** the model that listed the gaps in the checks. The expected failure of relay-5 was inside a plain test, so `go test -run TestOpenBug` missed it.

**Cause.** Only custom tied `openbugs.Expect` to that name.

**Fix.** `Expect` fails in a test of any other name, and relay-5 has a test of its own.

**Still open.** An expected failure passes however much worse its bug gets, unless its test first asserts a bound.

**Test.** `TestAnExpectedFailureMustShowAndBeListed`.
