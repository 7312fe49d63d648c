# checks-24: an expected failure that no list shows

**Found by** the model that listed the gaps in the checks. The expected failure of relay-5 was inside a plain test, so `go test -run TestOpenBug` missed it.

**Cause.** Only custom tied `openbugs.Expect` to that name.

**Fix.** `Expect` fails in a test of any other name, and relay-5 has a test of its own.

`ExpectOver` takes a bug that has a size, and also fails if that has grown.

**Still open.** Most expected failures say only yes or no, and so pass however much worse their bugs get.

**Test.** `TestAnExpectedFailureMustShowAndBeListed`, `TestAnExpectedFailureMustNotGrow`.
