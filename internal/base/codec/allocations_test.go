// Under the race detector a sync.Pool drops values at random, so allocations cannot be counted.
//go:build !race

package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUnpackerAllocatesNothing(t *testing.T) {
	var u Unpacker
	data := Pack(&sample{Small: 9})
	require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = u.Unpack(data) }))
}
