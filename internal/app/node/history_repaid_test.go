package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/timeline"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPaymentThatANewChannelDeliversIsCountedOnce(t *testing.T) {
	t.Run("as its receipt", func(t *testing.T) { deliverByANewChannel(t, timeline.Receipt, func(*rig.End) {}) })
	t.Run("as an opening, if the wallet has lost the invoice", func(t *testing.T) {
		deliverByANewChannel(t, timeline.Open, func(phone *rig.End) {
			phone.RestoreSeed(1)
			phone.Wire.Reconnect()
		})
	})
}

func deliverByANewChannel(t *testing.T, want timeline.Kind, atTheClose func(phone *rig.End)) {
	const amount ln.Msat = 300_000_000
	w, hub, payers := rig.Star(t, 1, 1, rig.Options{Sell: &lsps.Terms{MinFee: 2_000_000, MaxPayment: 10 * amount, Spare: 200_000, MaxUnpaid: 3}})
	phone := w.Node("payee", rig.Options{Shards: 1})
	w.Connect(phone, hub)
	pay := func(preimage ln.Preimage, amount ln.Msat) {
		ordering := phone.Groups[1].Call(&op.OrderChannel{Peer: hub.ID, Amount: amount, FeeLimit: amount})
		w.Run()
		order, hash := rig.Answer[op.ChannelOrder](w, ordering), preimage.Hash()
		rig.Ask[op.Invoice](phone, &op.AddInvoice{Hash: hash, Preimage: &preimage, Amount: amount, Seller: &hub.ID, OpeningFee: order.Fee, Expires: w.Now().Add(time.Hour)})
		payers[0].Call(&op.Pay{Key: w.Key(), Payee: phone.ID, Hash: hash, Amount: amount, FinalDelta: 200, Hints: [][]ln.Hop{{order.Hint}}})
		w.Advance(3 * time.Second)
	}
	pay(ln.Preimage{1}, amount/10)
	w.Mine(3)
	end := w.Ends(phone, hub, phone.Channels()[0].Funding)
	pay(ln.Preimage{2}, amount)
	require.NoError(t, w.Chain.Force(end.Far.Commitments()[0].Tx))
	atTheClose(end)
	w.Mine(12)
	w.Advance(2 * time.Minute)

	newHandset(t, w, hub, end).finish(10, want)
	require.Len(t, phone.Channels(), 2)
}
