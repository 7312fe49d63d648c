package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// invoiceWithTwoHubs returns an invoice for 5,000 msat that may buy room, of a wallet with that much room at the seller and at another hub.
func invoiceWithTwoHubs(t *testing.T, atSeller, atOther ln.Msat) *op.AddInvoice {
	hub, second := other.NodeID(), other.NodeID()
	second[0] ^= 1
	var added *op.AddInvoice
	n, _ := scripted(1, 1, func(_ group.Index, request any) any {
		switch r := request.(type) {
		case *op.AddInvoice:
			added = r
			return &op.Invoice{}
		case *op.PlaceStandingOrder:
			return &op.ChannelOrder{Peer: hub, Hint: ln.Hop{Node: hub, Channel: 3}}
		}
		return &op.Channels{Channels: []op.Channel{
			{Status: op.ChannelOpen, Online: true, Peer: hub, Hint: ln.Hop{Node: hub, Channel: 1}, Receivable: atSeller},
			{Status: op.ChannelOpen, Online: true, Peer: second, Hint: ln.Hop{Node: second, Channel: 2}, Receivable: atOther},
		}}
	})
	n.cfg.Onions = ShortOnions
	_, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: 5000, Buy: &Purchase{Peer: hub, FeeLimit: 10, TrustUnconfirmed: true}})
	require.NoError(t, err)
	return added
}

func TestAnInvoiceOfAWalletWithTwoHubsMayBuyRoom(t *testing.T) {
	for _, atOther := range []ln.Msat{1000, 9000} {
		added := invoiceWithTwoHubs(t, 5000, atOther)
		require.True(t, added.Fallback)
		written, err := invoice.Decode(added.Text)
		require.NoError(t, err)
		require.Len(t, written.Hints, 2)
		require.Equal(t, []ln.ShortID{2, 3}, []ln.ShortID{written.Hints[0][0].Channel, written.Hints[1][0].Channel}, "the other hub's channel, and the order")
	}
}

// To name the seller's order would have the wallet pay for room that it has.
func TestOpenBugAnInvoiceThatOnlyAnotherHubHasRoomForBuysNone(t *testing.T) {
	openbugs.Expect(t, "provider-1", invoiceWithTwoHubs(t, 1000, 5000).Fallback, "an invoice that may buy room can do so until it expires")
}
