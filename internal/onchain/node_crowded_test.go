package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// holdMany sends payments that their payee holds, and returns those that got there.
func (w *town) holdMany(from *rig.End, count int, amount ln.Sat) (held []*rig.Payment) {
	var all []*rig.Payment
	for range count {
		all = append(all, from.Hold(from.Far, amount.Msat()))
	}
	w.Run()
	for _, p := range all {
		if invoiceOf(from.Far, p).Status == op.InvoiceHeld {
			held = append(held, p)
		} else {
			p.Fails(op.Busy)
		}
	}
	return held
}

func TestAPhoneWithNoCoinHasRoomForTheSignaturesOfItsClaims(t *testing.T) {
	t.Parallel()
	const amount ln.Sat = 6000
	open := func(t *testing.T) (*town, *rig.End) {
		w := coinless(t, calm)
		w.Fund([]*rig.Node{w.hub}, 20_000_000)
		return w, w.crowd(1, 16_000_000, 8_000_000)[0]
	}
	t.Run("its own payments come first", func(t *testing.T) {
		t.Parallel()
		w, phone := open(t)
		require.Len(t, w.holdMany(phone, 55, amount), 55)
		require.Len(t, w.holdMany(phone.Far, 40, amount), 16, "it takes 100,000 sat on trust")
	})
	t.Run("those to it come first", func(t *testing.T) {
		t.Parallel()
		w, phone := open(t)
		incoming := w.holdMany(phone.Far, 483, amount)
		require.Len(t, incoming, 483)
		require.Len(t, w.holdMany(phone, 100, amount), 54)

		phone.Wire.Cut()
		for _, p := range incoming {
			p.Settle()
		}
		w.hub.Stop()
		w.forceClose(phone)
		w.Mine(3)
		require.Len(t, w.Chain.Block(w.height() - 1).Txs[1:], 483)
	})
}
