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
