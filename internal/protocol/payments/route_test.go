package payments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
)

func TestAHopCanCorrectItsTermsOnlyTwice(t *testing.T) {
	self, hub := ln.Hop{Node: ln.NodeID{1}, Channel: 1}, ln.Hop{Node: ln.NodeID{2}, Channel: 2}
	pay := &op.Pay{Hints: [][]ln.Hop{{{Node: hub.Node, Channel: 3}}, {self, hub}}}
	for i := range maxCorrections + 1 {
		hub.Policy.FeePPM++
		hints := routesFrom(self.Node, pay)[i].corrected(pay.Hints, payer.Setback{Terms: &hub.Policy})
		if i == maxCorrections {
			require.Nil(t, hints)
			break
		}
		pay.Hints = hints
		require.Equal(t, []ln.Hop{hub}, routesFrom(self.Node, pay)[i+1].Hops)
	}
}
