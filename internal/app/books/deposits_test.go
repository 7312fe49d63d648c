package books_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestEachAddressOfABatchHasItsOwnDeposit(t *testing.T) {
	h := newHarbor(t, 1)
	shop := h.Node("shop", rig.Options{})
	a, b := rig.Ask[op.Address](shop, &op.NewAddress{}).Script, rig.Ask[op.Address](shop, &op.NewAddress{}).Script
	_, err := h.Chain.Fund(wire.NewTxOut(30_000, a), wire.NewTxOut(70_000, b), wire.NewTxOut(1000, a))
	require.NoError(t, err)
	h.Mine(3)
	got := map[string]ln.Msat{}
	for _, e := range h.export(shop).entries {
		require.Equal(t, ledger.Deposit, e.Kind)
		got[string(e.Script)] += e.Amount
	}
	require.Equal(t, map[string]ln.Msat{string(a): 31_000_000, string(b): 70_000_000}, got)
}

func TestBumpedSweepsToOneAddressKeepTheirKeys(t *testing.T) {
	h := newHarbor(t, 1)
	shop := h.Node("shop", rig.Options{})
	want := []string{"tuesday", "monday"}
	for _, key := range want {
		h.Fund([]*rig.Node{shop}, rig.Coin)
		sent := rig.Ask[op.Withdrawn](shop, &op.Withdraw{Key: key, Script: chaintest.Anyone, All: true})
		h.order(shop, &op.BumpTx{TxID: sent.TxID, FeeRate: 10 * h.Chain.FeeRate()})
		h.Mine(3)
	}
	var keys []string
	for _, e := range h.export(shop).entries {
		if e.Kind == ledger.Withdrawal {
			keys = append(keys, e.Key)
		}
	}
	require.Equal(t, want, keys)
}
