package openbugs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// observed stands in for a test, and notes whether it fails.
type observed struct {
	testing.TB
	name   string
	failed bool
}

func (o *observed) Name() string          { return o.name }
func (o *observed) Fatalf(string, ...any) { o.failed = true }
func (o *observed) Skipf(string, ...any)  {}

func TestAnExpectedFailureMustShowAndBeListed(t *testing.T) {
	fails := func(name string, holds bool) bool {
		o := &observed{TB: t, name: name}
		Expect(o, "some-1", holds, "all is well")
		return o.failed
	}
	require.False(t, fails("TestOpenBugAnything/case", false))
	require.True(t, fails("TestOpenBugAnything", true))
	require.True(t, fails("TestAnything", false))
}

func TestAnExpectedFailureMustNotGrow(t *testing.T) {
	for got, fails := range map[int]bool{10: true, 11: false, 20: false, 21: true} {
		o := &observed{TB: t, name: "TestOpenBugAnything"}
		ExpectOver(o, "some-1", got, 10, 20, "it is at most 10")
		require.Equal(t, fails, o.failed, got)
	}
}
