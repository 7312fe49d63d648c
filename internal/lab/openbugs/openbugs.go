// Package openbugs marks the tests of docs/known-issues.md as expected to fail.
package openbugs

import (
	"cmp"
	"strings"
	"testing"
)

// Expect takes the verdict of a test that shows an open bug. While the promise is broken it ends the test as skipped,
// and once it holds it fails the test. Whatever fails before it, in setting the scene, fails as in any test.
func Expect(t testing.TB, bug string, holds bool, promise string, details ...any) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), "TestOpenBug") {
		t.Fatalf("the test of %s must be named TestOpenBug..., so that `go test -run TestOpenBug` lists it", bug)
	}
	if holds {
		t.Fatalf("%s no longer shows: %s %+v. Make this a plain test, and take the bug out of docs/known-issues.md", bug, promise, details)
	}
	t.Skipf("expected failure, %s: it is not so that %s %+v", bug, promise, details)
}

// ExpectOver is Expect for a bug that has a size. It also fails the test if that has grown past what is known.
func ExpectOver[N cmp.Ordered](t testing.TB, bug string, got, promised, known N, promise string) {
	t.Helper()
	if got > known {
		t.Fatalf("%s has got worse: %v, where %v was known and %v is promised: %s", bug, got, known, promised, promise)
	}
	Expect(t, bug, got <= promised, promise, got)
}
