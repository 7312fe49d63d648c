package books_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/books"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

// rowsBefore exports a period, also while the books do not reconcile.
func (h *harbor) rowsBefore(n *rig.Node, until time.Time) (rows []books.Entry) {
	_, err := books.Export(source{n, h.World}, func(e *books.Entry) error {
		rows = append(rows, *e)
		return nil
	})
	require.NoError(h.T, err)
	return slices.DeleteFunc(rows, func(e books.Entry) bool { return !e.At.Before(until) })
}

func TestAPeriodThatEndsWhileTheWalletLagsDoesNotChange(t *testing.T) {
	for name, begin := range map[string]func(h *harbor){
		"open": func(h *harbor) {
			shop := h.Node("shop", rig.Options{})
			h.Connect(h.hub, shop)
			h.hub.Call(&op.Open{Key: h.Key(), Channels: []op.NewChannel{{Peer: shop.ID, Capacity: rig.Capacity, Push: rig.Half.Msat()}}})
		},
		"splice to an address of ours": func(h *harbor) {
			ours := rig.Ask[op.Address](h.hub, &op.NewAddress{}).Script
			h.hub.Call(&op.RequestSplice{Key: h.Key(), Channel: h.phones[0].Far.Alias, Amount: -100_000, Script: ours, Mode: op.SpliceNow})
		},
		"close": func(h *harbor) { h.hub.Call(&op.Close{Channel: h.phones[0].Far.Alias}) },
	} {
		for _, blocks := range []int{1, 3, 8} {
			t.Run(fmt.Sprint(name, " ", blocks), func(t *testing.T) {
				h := newHarbor(t, 1)
				h.Fund([]*rig.Node{h.hub}, 2*rig.Capacity)
				before := h.export(h.hub).entries
				begin(h)
				h.Advance(time.Minute)
				require.NotEmpty(t, h.Chain.Mempool())
				catchUp := h.hub.LagWallet()
				h.Mine(blocks)
				h.Advance(time.Second)
				until := h.Now()
				period := h.rowsBefore(h.hub, until)

				catchUp()
				h.Mine(8)
				require.Greater(t, len(h.export(h.hub).entries), len(before))
				require.ElementsMatch(t, period, h.rowsBefore(h.hub, until))
			})
		}
	}
}
