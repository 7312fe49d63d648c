package payer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/network/route"
)

func TestATrampolinePaymentIsOneForwardInTheHistory(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	history, b := rig.KeepHistory(w.hub), w.invoice(w.payee, large)
	w.succeeded(b.paidBy(w.phone.Node), price.Fee(large))
	require.Len(t, history.Forwards, 1)
	got, fee := history.Forwards[0], w.earned()
	sent := large + price.Fee(large) - fee
	require.Equal(t, forwards.Forward{Hash: b.Hash, In: w.phone.Far.Alias, Out: got.Out, Amount: sent, Fee: fee, Trampoline: true}, got)
	require.Contains(t, []ln.ShortID{w.out[0].Alias, w.out[1].Alias}, got.Out)
	require.Equal(t, op.Volume{Count: 1, Amount: sent, Fees: fee}, w.phone.Far.View().Activity.In)
	require.Equal(t, sent, w.out[0].View().Activity.Out.Amount+w.out[1].View().Activity.Out.Amount)

	w.routes.err = route.ErrNoRoute
	b = w.invoice(w.payee, small)
	b.begin(w.phone.Node)
	w.settle()
	got = history.Forwards[len(history.Forwards)-1]
	require.Equal(t, []any{b.Hash, op.NoRoute, small}, []any{got.Hash, got.Cause, got.Amount})
}
