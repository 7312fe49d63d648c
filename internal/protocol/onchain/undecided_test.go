package onchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
)

func TestATrimmedPaymentOfFormat4TakesThePeersWord(t *testing.T) {
	preimage := ln.Preimage{1}
	for name, c := range map[string]struct {
		own       bool
		committed []int
		outputs   []output
		paid      bool
	}{
		"ours, and trimmed":       {own: true, committed: []int{0}, paid: true},
		"a forward that failed":   {committed: []int{0}},
		"never in our commitment": {own: true},
		"taken back on chain":     {own: true, committed: []int{0}, outputs: []output{{Role: roleHTLC, SpentAt: 150, TimedOut: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			snap := &Snapshot{HTLCs: []HTLC{{Own: c.own}}}
			snap.HTLCs[0].Offered, snap.HTLCs[0].Hash, snap.Ours.HTLCs = true, preimage.Hash(), c.committed
			stored := state{HTLCs: []progress{{Reported: true}}, Outputs: c.outputs}
			stored.Close.Kind, stored.Close.Height = Ours, 100
			closer := New(Config{Ring: keys.NewRing(keys.Seed{1})}, snap, codec.Marshal(&stored))
			closer.Learn(0, preimage)

			turn := &pass{Monitor: closer, View: View{Height: 200, Tip: 200}}
			turn.report()
			if c.paid {
				require.Equal(t, []Outcome{{Preimage: &preimage}}, turn.result.Outcomes)
			} else {
				require.Empty(t, turn.result.Outcomes)
			}
		})
	}
}
