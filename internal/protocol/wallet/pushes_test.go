package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

func TestNoRowGrowsWithThePushes(t *testing.T) {
	r := funded(t, 100_000)
	peer := func(n int) ln.NodeID { return ln.NodeID{2, byte(n >> 8), byte(n)} }
	open := func() {
		r.do(func() {
			for n := range 400 {
				r.w.NotePush(peer(n), 5000)
			}
		})
	}
	since := r.w.Height()
	open()
	rows := r.group.Keys("")
	for _, key := range rows {
		require.Less(t, len(r.group.Committed(key)), 1000, "row %q", key)
	}

	r.group.Restart()
	r.mine(1)
	r.do(func() {
		require.Equal(t, op.OutcomeUnknown, r.w.CheckUnpaidSince(since, peer(399), 5000, 0).Code)
		require.Nil(t, r.w.CheckUnpaidSince(since+1, peer(399), 5000, 0), "a later debt")
		require.Nil(t, r.w.CheckUnpaidSince(since, peer(399), 5001, 0), "a larger debt")
		require.Nil(t, r.w.CheckUnpaidSince(since, peer(400), 5000, 0), "another peer")
	})

	r.mine(pushesKept)
	open()
	require.Len(t, r.group.Keys(""), len(rows), "the old pushes have gone")
}
