// Under the race detector a sync.Pool drops values at random, so allocations cannot be counted.
//go:build !race

package htlcswitch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatAForwardAllocatesBetweenShards(t *testing.T) {
	forward, peel, _, _ := loneForward(t)
	// Two letters, their packets and the preimage. The rest is slack for the rounding of two averages.
	require.LessOrEqual(t, testing.AllocsPerRun(100, forward)-testing.AllocsPerRun(100, peel), 7.0)
}
