package channel_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestTheSpendOfAFalseFundingDoesNotProveTheDiskOld(t *testing.T) {
	w := rig.New(t, 1)
	a, b := w.Node("stranger", rig.Options{}), w.Node("shop", rig.Options{Alone: true})
	w.Fund([]*rig.Node{a}, rig.Coin)
	invoice := rig.Ask[op.Invoice](b, &op.AddInvoice{Hash: ln.Hash{1}, Amount: 1000})
	x := w.Connect(a, b)
	x.From(b).Hold()
	orderOpen(w, a, b, 0)
	w.Run()
	open := rig.Last[*lnwire.OpenChannel](x.From(a))
	ours := newOpener(open)
	open.ID[0]++
	x.From(a).Inject(open)
	w.Run()
	coin, err := w.Chain.Fund(wire.NewTxOut(50_000, chaintest.Anyone))
	w.Must(err == nil, "the stranger has a coin", err)
	x.From(a).Inject(ours.created(open, rig.Last[*lnwire.AcceptChannel](x.From(b)), coin[0]))
	w.Mine(1)
	spend := chaintest.Spend(coin, 40_000)
	w.Must(w.Chain.Submit(spend) == nil, "and spends it")
	b.Crash()
	w.Run()
	w.Mine(1)
	rig.Equal(w, "what has closed the channel", b.Channels()[0].ClosingTx, spend.TxHash())
	rig.Equal(w, "the invoice", rig.Ask[op.Invoice](b, &op.GetInvoice{Hash: invoice.Hash}).Status, op.InvoiceOpen)
}
