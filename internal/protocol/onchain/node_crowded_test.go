package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// holdMany sends payments that their payee holds, and returns those that got there.
func (w *town) holdMany(from *rig.End, count int, amount ln.Sat) []*rig.Payment {
	var all []*rig.Payment
	for range count {
		all = append(all, from.Hold(from.Far, amount.Msat()))
	}
	return w.held(from, all)
}

// held returns the payments that get to their payee. The rest must be refused as busy.
func (w *town) held(from *rig.End, all []*rig.Payment) (held []*rig.Payment) {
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
	keepsAll := func(t *testing.T, w *town, phone *rig.End, incoming []*rig.Payment) {
		phone.Wire.Cut()
		for _, p := range incoming {
			p.Settle()
		}
		w.hub.Stop()
		w.forceClose(phone)
		w.Mine(3)
		require.Len(t, w.Chain.Block(w.height() - 1).Txs[1:], len(incoming))
		w.Mine(160)
		for _, p := range incoming {
			invoice := invoiceOf(phone, p)
			require.Equal(t, op.InvoicePaid, invoice.Status)
			require.Zero(t, invoice.Reversed)
		}
	}
	t.Run("its own payments come first", func(t *testing.T) {
		t.Parallel()
		w, phone := open(t)
		require.Len(t, w.holdMany(phone, 55, amount), 55)
		incoming := w.holdMany(phone.Far, 483, amount)
		require.Len(t, incoming, 16, "it takes 100,000 sat on trust")
		keepsAll(t, w, phone, incoming)
	})
	t.Run("those to it come first", func(t *testing.T) {
		t.Parallel()
		w, phone := open(t)
		incoming := w.holdMany(phone.Far, 483, amount)
		require.Len(t, incoming, 483)
		require.Len(t, w.holdMany(phone, 100, amount), 54)
		keepsAll(t, w, phone, incoming)
	})
	t.Run("a lower allowance makes room for both, and does not rise over them", func(t *testing.T) {
		t.Parallel()
		w, phone := open(t)
		incoming := w.holdMany(phone.Far, 40, amount)
		require.Len(t, w.holdMany(phone, 100, amount), 54)
		require.Len(t, w.holdMany(phone, 346, amount), 346)
		incoming = append(incoming, w.holdMany(phone.Far, 443, amount)...)
		require.Len(t, incoming, 255)
		phone.Wire.Reconnect()
		phone.Wire.From(phone.Node).HoldAt(lnwire.TypeAllowance) // The hub goes by the one in channel_reestablish.
		w.Run()
		var late []*rig.Payment
		for range 228 {
			late = append(late, phone.Far.Hold(phone, amount.Msat()))
		}
		w.Run()
		phone.Wire.From(phone.Node).Release()
		incoming = append(incoming, w.held(phone.Far, late)...)
		require.Len(t, incoming, (1020-400)/2)
		keepsAll(t, w, phone, incoming)
	})
}
