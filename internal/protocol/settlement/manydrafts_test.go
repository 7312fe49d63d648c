package settlement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPeerWithAHundredChannelsAndMoreGetsItsDraftsAsItAnswers(t *testing.T) {
	const channels = 140
	h := newHarbor(t, 1, rig.Options{})
	first := h.phones[0]
	h.Fund([]*rig.Node{h.hub}, 200_000_000)
	h.Burst = true
	for _, e := range h.Open(h.hub, 400_000, 200_000_000, slices.Repeat([]*rig.Node{first.Node}, channels)...) {
		e.Far.Request(-20_000, op.SpliceAuto)
	}
	h.Run()
	first.Out.HoldAt(lnwire.TypeDraftAck)
	h.settle(brief)
	require.Len(t, rig.Sent[*lnwire.Draft](first.Far.Out), 128)
	first.Out.Release()
	h.Advance(brief)
	h.released(channels)
}
