package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/books"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lsps"
	"harborlane.example/spliced/internal/op"
)

func TestWhatAHubSellsReconcilesAtEveryBlock(t *testing.T) {
	const amount, fee ln.Msat = 50_000_000, 2_000_000
	h := &harbor{}
	h.World, h.hub, h.phones = rig.Star(t, 1, 1, rig.Options{Shards: 3, Sell: &lsps.Terms{MinFee: fee, MaxPayment: 10 * amount, MaxUnpaid: 3}})
	phone, preimage := h.Node("newcomer", rig.Options{}), ln.Preimage{1}
	h.Connect(phone, h.hub)
	ordering := phone.Groups[1].Call(&op.OrderChannel{Peer: h.hub.ID, Amount: amount, FeeLimit: fee})
	h.Run()
	hint := rig.Answer[op.ChannelOrder](h.World, ordering).Hint
	rig.Ask[op.Invoice](phone, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Amount: amount, OpeningFee: fee})
	h.phones[0].Call(&op.Pay{Key: h.Key(), Payee: phone.ID, Hash: preimage.Hash(), Amount: amount, Hints: [][]ln.Hop{{hint}}})
	h.Advance(3 * time.Second)
	require.Equal(t, fee, h.export(h.hub).by[books.OpeningFee].Amount)
	require.Equal(t, amount-fee, h.export(phone).Channels)

	h.phones = append(h.phones, h.Ends(phone, h.hub, phone.Channels()[0].Funding))
	h.mine(3)
	rig.Ask[op.Splice](phone, &op.RequestSplice{Key: h.Key(), Channel: h.phones[1].Alias, Amount: -fee.Sat(), Inbound: 100_000})
	h.Run()
	h.hub.Call(&op.Settle{Key: h.Key()})
	h.Advance(3 * time.Second)
	h.mine(4)
	require.Equal(t, fee, h.export(h.hub).by[books.Splice].Amount)
	require.Equal(t, -fee, h.export(phone).by[books.Splice].Amount)
}
