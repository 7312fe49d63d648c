package payer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestDoubtfulOffersCountOnlyForWhatWasDue(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct{ own, failsFirst bool }{
		"a relay that is held":      {},
		"a relay that is sent anew": {failsFirst: true},
		"a payment that is held":    {own: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
			payer := w.phone.Node
			if scene.own {
				payer = w.hub
			}
			b := w.holdInvoice(100_000_000)
			if scene.failsFirst {
				for _, e := range w.out {
					e.Far.Out.Hold()
				}
			}
			require.Equal(t, op.PaymentPending, b.paidBy(payer).Status)
			old := w.hub.Backup()
			if scene.failsFirst {
				first := slices.IndexFunc(w.out, func(e *rig.End) bool { return e.View().HTLCs > 0 })
				w.last[first].Call(&op.Close{Channel: w.last[first].Alias})
				w.Run()
				for _, e := range w.out {
					e.Far.Out.Release()
				}
				w.Advance(20 * time.Second)
				require.Zero(t, w.out[first].View().HTLCs)
				require.Equal(t, op.InvoiceHeld, b.status())
			}
			for range 2 {
				w.invoice(w.payee, small).isPaidBy(w.phone.Node)
			}
			w.hub.RollBack(old)
			w.hub.Recover()
			w.settle()
			b.accept()
			w.pass(10)
			require.Equal(t, op.InvoicePaid, b.status())
			w.Mine(1000)
			require.Equal(t, op.PaymentSucceeded, b.at(payer).Status)

			sums := w.books(w.hub)
			require.Zero(t, sums[ledger.Loss])
			require.Zero(t, sums[ledger.Gain])
			require.Equal(t, !scene.own, sums[ledger.Forwarding] > 0)
			require.LessOrEqual(t, sums[ledger.Forwarding], price.Fee(100_000_000)+2*price.Fee(small))
		})
	}
}

func TestAPaymentThatWaitedInAStaleBackupIsNeverSaidToHaveFailed(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{true, false} {
		w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
		b := w.holdInvoice(100_000_000)
		for _, e := range w.out {
			e.Wire.Cut()
		}
		b.begin(w.hub)
		w.Advance(100 * time.Millisecond)
		require.Equal(t, op.PaymentPending, b.at(w.hub).Status)
		old := w.hub.Backup()
		w.Heal()
		w.Advance(10 * time.Second)
		require.Equal(t, op.InvoiceHeld, b.status())

		w.hub.RollBack(old)
		for _, g := range w.hub.Groups[1:] {
			if late && g != w.hub.ShardOf(b.Hash[:]) {
				g.Stop()
			}
		}
		w.Advance(time.Minute)
		w.hub.Restart()
		w.Advance(time.Minute)
		w.Mine(1)
		p := b.at(w.hub)
		require.Equal(t, op.PaymentUnknown, p.Status)
		require.NotContains(t, p.Failure.Message, "had failed")
	}
}
