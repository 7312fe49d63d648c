package node

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

func TestAnInvoiceThatNamesNoChannelDoesNotSayYet(t *testing.T) {
	n, _ := scripted(1, 1, nil)
	n.cfg.Onions = ShortOnions
	for status, warning := range map[op.ChannelStatus]string{op.ChannelOpening: "never", op.ChannelOpen: "yet"} {
		n.host.(*groups).script = func(_ group.Index, request any) any {
			if _, ok := request.(*op.AddInvoice); ok {
				return &op.Invoice{}
			}
			return &op.Channels{Channels: []op.Channel{{Status: status, Hint: ln.Hop{Node: other.NodeID(), Channel: 1}}}}
		}
		made, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: 1000})
		require.NoError(t, err)
		require.Contains(t, made.Warning, warning)
		require.False(t, strings.Contains(made.Warning, "never") && strings.Contains(made.Warning, "yet"), made.Warning)
	}
}

func TestARepeatWarnsOfTheInvoiceThatItReturns(t *testing.T) {
	channel := func(id ln.ShortID, receivable ln.Msat) op.Channel {
		return op.Channel{Status: op.ChannelOpen, Hint: ln.Hop{Node: other.NodeID(), Channel: id}, Receivable: receivable}
	}
	for name, c := range map[string]struct {
		then, now []op.Channel
		status    op.InvoiceStatus
		warning   string
	}{
		"it names no channel":    {nil, []op.Channel{channel(1, 5000)}, op.InvoiceOpen, "never"},
		"its channel has closed": {[]op.Channel{channel(1, 5000)}, []op.Channel{}, op.InvoiceOpen, "cannot be paid"},
		"its hub has another":    {[]op.Channel{channel(1, 5000)}, []op.Channel{channel(2, 5000)}, op.InvoiceOpen, ""},
		"its channel has room":   {[]op.Channel{channel(1, 0)}, []op.Channel{channel(1, 5000)}, op.InvoiceOpen, ""},
		"it took all the room":   {[]op.Channel{channel(1, 1000)}, []op.Channel{channel(1, 0)}, op.InvoicePaid, ""},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := scripted(1, 1, nil)
			n.cfg.Onions = ShortOnions
			channels, stored := c.then, op.Invoice{Status: op.InvoiceOpen}
			n.host.(*groups).script = func(_ group.Index, request any) any {
				if r, ok := request.(*op.AddInvoice); ok {
					stored.Text = cmp.Or(stored.Text, r.Text)
					return new(stored)
				}
				return &op.Channels{Channels: channels}
			}
			request := &NewInvoice{Amount: 1000}
			_, err := n.CreateInvoice(t.Context(), request)
			require.NoError(t, err)
			channels, stored.Status = c.now, c.status
			again, err := n.CreateInvoice(t.Context(), request)
			require.NoError(t, err)
			require.Contains(t, again.Warning, c.warning)
			require.Equal(t, c.warning == "", again.Warning == "", again.Warning)
		})
	}
}

func TestAChannelToAForsakenHubComesLastAndCountsForNoPurchase(t *testing.T) {
	dead, live := ln.NodeID{1}, ln.NodeID{2}
	n, _ := scripted(1, 1, func(_ group.Index, request any) any {
		if _, ok := request.(*op.ListPeers); ok {
			return &op.Peers{Peers: []op.Peer{{ID: live, Addrs: []string{"hub:9735"}}}}
		}
		return &op.Channels{Channels: []op.Channel{
			{Status: op.ChannelOpen, Peer: dead, Hint: ln.Hop{Node: dead, Channel: 1}, Receivable: 9000},
			{Status: op.ChannelOpen, Peer: live, Hint: ln.Hop{Node: live, Channel: 2}, Receivable: 1000},
		}}
	})
	for _, buy := range []*Purchase{{}, {Peer: live}} {
		hints, roomiest, err := n.hints(t.Context(), buy)
		require.NoError(t, err)
		require.Equal(t, live, hints[0][0].Node)
		require.EqualValues(t, 1000, roomiest.Receivable)
	}
}

func TestAnInvoiceThatMayBuyRoomTrustsItsHubAndFallsBackOnAnOrder(t *testing.T) {
	hub := other.NodeID()
	hint := ln.Hop{Node: hub, Channel: 1, Policy: ln.Policy{BaseFee: 1000, FeePPM: 100, ExpiryDelta: 144}}
	for _, sells := range []bool{true, false} {
		var added *op.AddInvoice
		n, _ := scripted(1, 1, func(_ group.Index, request any) any {
			switch r := request.(type) {
			case *op.AddInvoice:
				added = r
				return &op.Invoice{}
			case *op.ListPeers:
				return &op.Peers{Peers: []op.Peer{{ID: hub, Addrs: []string{"hub:9735"}}}}
			case *op.PlaceStandingOrder:
				if !sells {
					return op.Errorf(op.Unsupported, "it sells nothing")
				}
				return &op.ChannelOrder{Peer: hub, Hint: ln.Hop{Node: hub, Channel: 2, Policy: hint.Policy}}
			}
			return &op.Channels{Channels: []op.Channel{{Status: op.ChannelOpen, Online: true, Peer: hub, Hint: hint, ReceivableOnTrust: 5000}}}
		})
		n.cfg.Onions = ShortOnions
		_, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: 5000, Buy: &Purchase{FeeLimit: 10, TrustUnconfirmed: true}})
		require.NoError(t, err)
		written, err := invoice.Decode(added.Text)
		require.NoError(t, err)
		require.Equal(t, &hub, added.Seller)
		require.Equal(t, DefaultExpiry, written.Expiry)
		named := hint
		if sells {
			named.Channel = 2
		}
		require.Equal(t, [][]ln.Hop{{named}}, written.Hints)
		require.Equal(t, sells, added.Fallback && added.OpeningFee == 10)

		_, err = n.CreateInvoice(t.Context(), &NewInvoice{Amount: 5000, Expiry: 7 * 24 * time.Hour, Buy: &Purchase{FeeLimit: 10, TrustUnconfirmed: true}})
		require.NoError(t, err)
		require.Equal(t, sells, added.Fallback, "an invoice that may buy room can do so until it expires")

		plain, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: 5000})
		require.NoError(t, err)
		require.Nil(t, added.Seller)
		require.Contains(t, plain.Warning, "cannot be paid yet")
	}
}

func TestAnInvoiceTrustsNoPeerForHavingRoom(t *testing.T) {
	hub, stranger := other.NodeID(), ln.NodeID{2, 1}
	dials := func(id ln.NodeID) op.Peer { return op.Peer{ID: id, Addrs: []string{"hub:9735"}} }
	for name, c := range map[string]struct {
		peers  []op.Peer
		seller *ln.NodeID
	}{
		"it dials one":  {[]op.Peer{dials(hub), {ID: stranger}}, &hub},
		"it dials two":  {[]op.Peer{dials(hub), dials(stranger)}, nil},
		"it dials none": {[]op.Peer{{ID: stranger}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var added *op.AddInvoice
			n, _ := scripted(1, 1, func(_ group.Index, request any) any {
				switch r := request.(type) {
				case *op.AddInvoice:
					added = r
					return &op.Invoice{}
				case *op.ListPeers:
					return &op.Peers{Peers: c.peers}
				case *op.PlaceStandingOrder:
					require.Equal(t, c.seller, &r.Peer, "only its hub is sent its token")
					return op.Errorf(op.Unsupported, "it sells nothing")
				}
				return &op.Channels{Channels: []op.Channel{{Status: op.ChannelOpen, Online: true, Peer: stranger, Hint: ln.Hop{Node: stranger, Channel: 1}, Receivable: 5000}}}
			})
			n.cfg.Onions = ShortOnions
			_, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: 5000, Buy: &Purchase{Token: "secret", FeeLimit: 10, TrustUnconfirmed: true}})
			require.NoError(t, err)
			require.Equal(t, c.seller, added.Seller)
		})
	}
}
