package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

func TestACrowdCannotBlindAServerThatKeepsThePace(t *testing.T) {
	const pace = 10 * time.Minute
	w := newWatch(&chain.Lookout{Quorum: 2})
	w.report.Pace = pace
	lie := func(lasting time.Duration) {
		for range lasting / (10 * time.Second) {
			for i := range byte(5) {
				w.Hearsay(w.now, ln.NodeID{i}, w.report.Height+1000)
			}
			w.poll(10 * time.Second)
		}
	}
	for _, gap := range []time.Duration{pace, pace / 10, 4 * pace} {
		lie(gap)
		require.Empty(t, w.blind())
		w.mine(1, 0)
	}
	lie(6 * pace)
	require.Equal(t, chain.Behind, w.blind(), "they are believed once blocks are overdue")
}
