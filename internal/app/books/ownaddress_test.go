package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// One customer of a provider pays another's deposit address.
func TestAWithdrawalToAnAddressOfOursIsAlsoADeposit(t *testing.T) {
	for _, request := range []op.Withdraw{{Key: "some", Amount: 50_000}, {Key: "all", All: true}} {
		h := newHarbor(t, 1)
		shop := h.Node("shop", rig.Options{})
		h.Fund([]*rig.Node{shop}, rig.Coin)
		request.Script = rig.Ask[op.Address](shop, &op.NewAddress{}).Script
		sent := rig.Ask[op.Withdrawn](shop, &request)
		h.Mine(3)

		x := h.export(shop)
		out := x.only(t, ledger.Withdrawal)
		require.Equal(t, ledger.Sums{Wallet: -(sent.Amount + sent.Fee).Msat(), Amount: -sent.Amount.Msat(), Fee: sent.Fee.Msat()}, out.Sums)
		require.Equal(t, request.Key, out.Key)
		require.Equal(t, request.Script, out.Script)
		require.Contains(t, x.entries, ledger.Entry{
			At: out.At, Kind: ledger.Deposit, Reference: out.Reference, TxID: out.TxID, Script: request.Script,
			Sums: ledger.Sums{Wallet: sent.Amount.Msat(), Amount: sent.Amount.Msat()},
		})
		require.Len(t, x.entries, 3)
	}
}
