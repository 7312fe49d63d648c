package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/group"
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
