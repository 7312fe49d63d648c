package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAnInvoiceThatNamesTwoHubsBuysNoRoom(t *testing.T) {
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
			{Status: op.ChannelOpen, Online: true, Peer: hub, Hint: ln.Hop{Node: hub, Channel: 1}, Receivable: 5000},
			{Status: op.ChannelOpen, Online: true, Peer: second, Hint: ln.Hop{Node: second, Channel: 2}, Receivable: 1000},
		}}
	})
	n.cfg.Onions = ShortOnions
	_, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: 5000, Buy: &Purchase{Peer: hub, FeeLimit: 10, TrustUnconfirmed: true}})
	require.NoError(t, err)
	openbugs.Expect(t, "provider-1", added.Fallback, "an invoice that may buy room can do so until it expires")
}
