package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

func TestAPageEndsWhereAShardLeftOff(t *testing.T) {
	rows := func(more bool, keys ...byte) *op.Rows {
		answer := &op.Rows{More: more}
		for _, key := range keys {
			answer.Rows = append(answer.Rows, op.Row{Key: []byte{key}, Value: codec.Marshal(int(key))})
		}
		return answer
	}
	answers := []*op.Rows{rows(true, 2, 8), rows(true, 1, 4), rows(false, 3, 6), rows(false)}
	require.Equal(t, &Listing[int]{[]int{1, 2, 3, 4}, []byte{4}}, merge[int](answers, 10))
	require.Equal(t, &Listing[int]{[]int{1, 2}, []byte{2}}, merge[int](answers, 2))
	require.Equal(t, &Listing[int]{Items: []int{3, 6}}, merge[int](answers[2:], 2))
}
