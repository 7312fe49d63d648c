package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAllForAPayeeIsWholeSatoshisAndLeavesTheFeesOfItsHops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, hub, phones := rig.Star(t, 1, 1, rig.Options{Trampoline: ln.Policy{BaseFee: 4321, FeePPM: 4000, ExpiryDelta: 576}})
		h := newHandset(t, w, hub, phones[0])
		provider := ln.Hop{Node: other.NodeID(), Channel: 1, Policy: ln.Policy{FeePPM: 2000, ExpiryDelta: 40}}
		h.node.lnurl = &addressServer{
			stage: &stage{World: w, t: t, hub: hub, phone: &rig.End{Node: w.Node("payee", rig.Options{})}},
			spoil: func(inv *invoice.Invoice) { inv.Hints = [][]ln.Hop{{provider}} },
		}
		anyone, err := h.node.QuoteAll(t.Context(), &PayInvoice{})
		require.NoError(t, err)
		require.Zero(t, anyone.Amount%1000)

		quote, err := h.node.QuoteAll(t.Context(), &PayInvoice{Invoice: "me@shop.example"})
		require.NoError(t, err)
		require.Zero(t, quote.Amount%1000)
		require.Greater(t, quote.Fee, anyone.Fee)
		require.InDelta(t, int64(h.phone.View().Spendable-505), int64(quote.Amount+quote.Fee), 505)
	})
}

func TestAllForAPayeeComesFromEveryChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, hub, phones := rig.Star(t, 1, 1, rig.Options{Trampoline: ln.Policy{BaseFee: 2000, FeePPM: 1000, ExpiryDelta: 576}})
		second := w.Open(hub, rig.Capacity, rig.Half.Msat(), phones[0].Node)[0].Far
		h := newHandset(t, w, hub, phones[0])
		h.node.lnurl = &addressServer{
			stage: &stage{World: w, t: t, hub: hub, phone: &rig.End{Node: hub}},
			spoil: func(inv *invoice.Invoice) { inv.Features = invoice.OwnFeatures(false) },
		}
		quote, err := h.node.QuoteAll(t.Context(), &PayInvoice{Invoice: "me@shop.example"})
		require.NoError(t, err)
		require.Equal(t, (h.phone.View().Spendable+second.View().Spendable)/1000*1000, quote.Amount)
	})
}
