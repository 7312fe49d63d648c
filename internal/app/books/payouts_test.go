package books_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestEachPayoutOfASpliceHasItsRow(t *testing.T) {
	h := newHarbor(t, 1)
	shop := h.phones[0]
	own := rig.Ask[op.Address](shop.Node, &op.NewAddress{}).Script
	var requests []*op.RequestSplice
	for i, script := range [][]byte{chaintest.AnyAddress(0), nil, own, own, chaintest.AnyAddress(1), chaintest.AnyAddress(1)} {
		requests = append(requests, &op.RequestSplice{Key: strconv.Itoa(i), Channel: shop.Alias, Amount: -20_000, Script: script})
		rig.Ask[op.Splice](shop.Node, requests[i])
	}
	h.Run()
	h.hub.Call(&op.Settle{Key: h.Key()})
	h.Advance(time.Minute)
	h.Mine(1)
	h.export(shop.Node)
	h.Mine(2)

	rows := map[string]ledger.Entry{}
	for _, e := range h.export(shop.Node).entries {
		if e.Kind == ledger.Splice {
			rows[e.Key] = e
		}
	}
	require.Len(t, rows, len(requests))
	for _, r := range requests {
		fee := rig.Ask[op.Splice](shop.Node, r).Fee.Msat()
		want := ledger.Sums{Channels: r.Amount.Msat() - fee, Amount: r.Amount.Msat(), Fee: fee}
		if r.Script == nil {
			want.Wallet, want.Amount = -r.Amount.Msat(), 0
		}
		require.Equal(t, want, rows[r.Key].Sums)
		require.Equal(t, r.Script, rows[r.Key].Script)
	}
	h.export(h.hub)
}
