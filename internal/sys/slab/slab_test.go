package slab

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoValueIsHandedOutTwice(t *testing.T) {
	var s Of[int]
	var kept [][]int
	for i := range 5000 {
		values := s.Make(i % 11)
		require.Equal(t, i%11, cap(values))
		for j := range values {
			require.Zero(t, values[j])
			values[j] = i
		}
		kept = append(kept, values)
		require.Equal(t, -1, *s.New(-1))
	}
	for i, values := range kept {
		require.True(t, slices.Equal(slices.Repeat([]int{i}, i%11), values))
	}
	require.Zero(t, testing.AllocsPerRun(10*most, func() { s.New(1) }), "rounded down")
}
