package channel_test

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestTheSpendOfAFalseFundingDoesNotProveTheDiskOld(t *testing.T) {
	w := rig.New(t, 1)
	a, b := w.Node("stranger", rig.Options{}), w.Node("shop", rig.Options{Alone: true})
	invoice := rig.Ask[op.Invoice](b, &op.AddInvoice{Hash: ln.Hash{1}, Amount: 1000})
	coin, err := w.Chain.Fund(wire.NewTxOut(50_000, chaintest.Anyone))
	w.Must(err == nil, "the stranger has a coin", err)
	w.NameFunding(a, b, coin[0])
	w.Mine(1)
	spend := chaintest.Spend(coin, 40_000)
	w.Must(w.Chain.Submit(spend) == nil, "and spends it")
	b.Crash()
	w.Run()
	w.Mine(1)
	w.Must(b.Channels()[0].ClosingTx == chainhash.Hash{} && b.Channels()[0].Unproven, "that spend is no close", b.Channels())
	rig.Equal(w, "the invoice", rig.Ask[op.Invoice](b, &op.GetInvoice{Hash: invoice.Hash}).Status, op.InvoiceOpen)
}
