package payer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/op"
)

func TestEachOfTwoPayersGetsBackWhatThePayeeDidNotTake(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		t.Run(fmt.Sprint("away ", away), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{})
			other := w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.Node("other", rig.Options{}))[0].Far
			for _, peer := range w.out {
				w.routes.Graph.SetRoom(peer.Far.ID, small)
			}
			w.began = w.held()
			before := w.phone.View().Local + other.View().Local
			b := w.invoice(w.payee, small*19/10)
			w.last[1].Out.Hold() // so that the payee joins the first parts of both
			b.paidBy(w.phone.Node)
			b.paidBy(other.Node)
			if away {
				w.phone.Wire.Cut()
			}
			w.last[1].Out.Release()
			w.Advance(2 * time.Minute)
			if away {
				w.hub.Crash()
				w.pass(2)
			}
			w.settle()

			require.Equal(t, op.PaymentSucceeded, b.at(w.phone.Node).Status)
			require.Equal(t, op.PaymentSucceeded, b.at(other.Node).Status)
			got := rig.Ask[op.Invoice](w.payee, &op.GetInvoice{Hash: b.Hash}).Received
			require.Equal(t, got+2*price.Fee(b.Amount), before-w.phone.View().Local-other.View().Local)
			require.Less(t, w.earned(), 2*price.Fee(b.Amount))
			sums := w.books(w.hub)
			require.Zero(t, sums[ledger.Gain]+sums[ledger.Loss])
		})
	}
}
