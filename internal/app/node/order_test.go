package node

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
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
		hints, receivable, err := n.hints(t.Context(), buy)
		require.NoError(t, err)
		require.Equal(t, live, hints[0][0].Node)
		require.EqualValues(t, 1000, receivable)
	}
}
