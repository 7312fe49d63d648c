package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

func TestAQuotePricesADetourOnlyRoundAChannelThatIsOpening(t *testing.T) {
	for _, channel := range []op.Channel{{Status: op.ChannelOpening, Online: true, Local: 9000}, {Status: op.ChannelOpen, Spendable: 9000}} {
		for fee, detour := range map[ln.Msat]any{0: op.Errorf(op.NoRoute, "there is none"), 7: &op.PaymentQuote{Fee: 7}} {
			n, _ := scripted(1, 1, func(_ group.Index, request any) any {
				switch request.(type) {
				case *op.QuotePay:
					return detour
				case *op.ListPeers:
					return &op.Peers{}
				}
				return &op.Channels{Channels: []op.Channel{channel}}
			})
			text, err := (&invoice.Invoice{
				Network: invoice.Network(n.cfg.Params), Payee: other.NodeID(), Amount: 1000, Hash: ln.Hash{1}, Secret: [32]byte{1},
				Created: time.Now(), Expiry: time.Hour, FinalDelta: 200,
			}).Encode(other.NodeKey())
			require.NoError(t, err)
			quote, err := n.QuotePayment(t.Context(), &PayInvoice{Invoice: text})
			require.NoError(t, err)
			if channel.Status == op.ChannelOpen {
				fee = 0
			}
			require.Equal(t, fee, quote.Fee)
		}
	}
}

func TestAHubListsItsChannelsOnlyToAPayeeThatHasASecondHub(t *testing.T) {
	n, _ := scripted(1, 1, func(_ group.Index, request any) any {
		require.Equal(t, other.NodeID(), request.(*op.ListChannels).Peer)
		return &op.Channels{Channels: []op.Channel{{Status: op.ChannelOpen}}}
	})
	n.cfg.Coordinator = true
	for second, want := range map[ln.NodeID]int{n.ID(): 0, {2}: 1} {
		outlets, err := n.outlets(t.Context(), &op.Pay{Payee: other.NodeID(), MultiPart: true, Hints: [][]ln.Hop{{{Node: n.ID()}}, {{Node: second}}}})
		require.NoError(t, err)
		require.Len(t, outlets, want)
	}
}
