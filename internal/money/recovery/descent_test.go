package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALostRestoreIsABranch(t *testing.T) {
	ours := Descent{3, 2, 1}
	for name, other := range map[string]Descent{"a successor": {4, 3, 2, 1}, "its successor": {5, 4, 3}, "a sibling": {4, 2, 1}} {
		require.True(t, ours.BranchedBy(other), name)
		require.False(t, Descent(nil).BranchedBy(other), name)
	}
	for name, other := range map[string]Descent{"nobody": nil, "ourselves": ours, "an ancestor": {2, 1}, "an ancestor too old to be listed": {9, 8}} {
		require.False(t, ours.BranchedBy(other), name)
	}
}
