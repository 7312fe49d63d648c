package onchain_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// A twentieth of this payment is less than a claim costs, but its prepaid claim would be mined.
func TestAPhoneWithACoinOutbidsItsLowEstimateUpToThePrepaidFee(t *testing.T) {
	t.Parallel()
	const amount = 8500
	w := coinless(t, 750)
	w.Fund([]*rig.Node{w.payee.Node}, rig.Coin)
	w.payee.SetFeeRate(562)
	p, _ := w.hold(amount)
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	w.hub.Stop()
	w.payee.Call(&op.Close{Channel: w.payee.Alias, Force: true})
	w.Mine(18)
	closed := w.closedBy(w.payee)
	index := slices.IndexFunc(closed.TxOut, func(out *wire.TxOut) bool { return out.Value == amount })
	require.GreaterOrEqual(t, index, 0)
	minedAt, _ := w.minedSpend(wire.OutPoint{Hash: closed.TxHash(), Index: uint32(index)})
	require.NotZero(t, minedAt, "the claim is mined")
}
