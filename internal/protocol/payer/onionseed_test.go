package payer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestThePartOfARelayIsSentAgainWithTheSameOnion(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	for _, out := range w.out {
		out.Out.Hold()
	}
	b := w.invoice(w.payee, large)
	b.begin(w.phone.Node)
	w.Run()

	w.hub.Crash()
	w.Run()
	for _, out := range w.out {
		out.Out.Release()
	}
	w.Heal()
	require.True(t, w.agree(b))
	repeats := 0
	for _, out := range w.out {
		if sent := rig.Sent[*lnwire.UpdateAddHTLC](out.Out); len(sent) > 0 {
			require.Len(t, sent, 2)
			require.Equal(t, sent[0].Onion, sent[1].Onion)
			repeats++
		}
	}
	require.Positive(t, repeats)
}
