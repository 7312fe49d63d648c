package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

func TestTwoSpliceInsAtOnceDoNotShareCoins(t *testing.T) {
	onStage(t, func(s *stage) {
		second := s.Open(s.hub, rig.Capacity, 0, s.Node("second", rig.Options{}))[0]
		amount, m := s.hub.Wallet().Spendable*2/3, s.machine()
		var other error
		m.skip, m.meanwhile = 3, func() { // after its binding, its channel's word and the wallet's
			_, other = s.machine().RequestSplice(s.t.Context(), &op.RequestSplice{Key: "b", Channel: second.Alias, Amount: amount})
		}
		_, err := m.RequestSplice(s.t.Context(), &op.RequestSplice{Key: "a", Channel: s.phone.Far.Alias, Amount: amount})
		require.NoError(s.t, err)
		require.True(s.t, hasCode(other, op.Busy), other)
	})
}
