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

func TestAnInvoiceUnderAPolicyIsMadeWhateverTheHubSays(t *testing.T) {
	const week = 7 * 24 * time.Hour
	hub := other.NodeID()
	for name, c := range map[string]struct {
		standing      bool
		amount, price ln.Msat
		buys, lasts   bool
		warning       string
	}{
		"no amount":                    {true, 0, 10, true, true, ""},
		"a fair price":                 {true, 5000, 10, true, true, ""},
		"too high a price for now":     {true, 5000, 11, true, true, "the policy allows 10"},
		"outside the range":            {true, 9001, 10, false, true, "does not cover"},
		"a hub of 0.5.0":               {false, 5000, 10, true, false, ""},
		"a hub of 0.5.0 that is dear":  {false, 5000, 11, false, true, "no room can be bought"},
		"a hub of 0.5.0 and no amount": {false, 0, 10, false, true, "cannot be paid"},
	} {
		t.Run(name, func(t *testing.T) {
			var added *op.AddInvoice
			n, g := scripted(1, 1, func(_ group.Index, request any) any {
				switch r := request.(type) {
				case *op.AddInvoice:
					added = r
					return &op.Invoice{}
				case *op.PlaceStandingOrder:
					if !c.standing {
						return op.Errorf(op.Unsupported, "no standing orders")
					}
					return &op.ChannelOrder{Peer: hub, Hint: ln.Hop{Node: hub, Channel: 2}}
				case *op.OrderChannel:
					if r.FeeLimit != 0 && c.price > r.FeeLimit {
						return op.BadField("opening_fee_limit_msat", "too dear")
					}
					return &op.ChannelOrder{Peer: hub, Fee: c.price, Expires: time.Now().Add(time.Hour), Hint: ln.Hop{Node: hub, Channel: 3}, Reserve: 1}
				}
				return &op.Channels{}
			})
			n.cfg.Onions, g.receiving = ShortOnions, op.Receiving{Hub: hub, FeeLimit: 10, MaxAmount: 9000}
			made, err := n.CreateInvoice(t.Context(), &NewInvoice{Amount: c.amount, Expiry: week})
			require.NoError(t, err)
			written, err := invoice.Decode(added.Text)
			require.NoError(t, err)
			require.Equal(t, c.buys, added.OpeningFee == 10)
			require.Equal(t, c.standing, added.ByPolicy)
			require.Equal(t, c.lasts, written.Expiry == week)
			require.Contains(t, made.Warning, c.warning)
			require.Equal(t, c.warning == "", made.Warning == "", made.Warning)
		})
	}
}

func TestAHubPassesOnOnlyTheInvoiceThatItAskedFor(t *testing.T) {
	asked := &op.RequestInvoice{Peer: other.NodeID(), Amount: 5000, DescriptionHash: [32]byte{7}}
	for name, change := range map[string]func(*invoice.Invoice, *op.RequestInvoice){
		"":            func(*invoice.Invoice, *op.RequestInvoice) {},
		"amount":      func(inv *invoice.Invoice, _ *op.RequestInvoice) { inv.Amount++ },
		"description": func(inv *invoice.Invoice, _ *op.RequestInvoice) { inv.DescriptionHash = nil },
		"hash":        func(inv *invoice.Invoice, _ *op.RequestInvoice) { inv.DescriptionHash = &[32]byte{8} },
		"network":     func(inv *invoice.Invoice, _ *op.RequestInvoice) { inv.Network = "bc" },
		"payee":       func(_ *invoice.Invoice, r *op.RequestInvoice) { r.Peer[0] ^= 1 },
	} {
		request := *asked
		inv := invoice.Invoice{
			Network: "bcrt", Payee: asked.Peer, Amount: asked.Amount, DescriptionHash: &asked.DescriptionHash,
			Created: time.Now().Truncate(time.Second), Expiry: time.Hour, FinalDelta: 40, Features: invoice.OwnFeatures(false),
		}
		change(&inv, &request)
		text, err := inv.Encode(other.NodeKey())
		require.NoError(t, err)
		n, _ := scripted(1, 1, func(group.Index, any) any { return &op.RequestedInvoice{Text: text} })
		n.cfg.Coordinator = true
		_, err = n.RequestInvoice(t.Context(), &request)
		if name == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "not the invoice that was asked for", name)
		}
	}
}

func TestAPolicyLimitsTheHubsShareUnlessItNamesAnother(t *testing.T) {
	for given, most := range map[uint32]ln.Msat{0: 1500, 100_000: 600, 1_000_000: 5000} {
		var stored op.Receiving
		n, _ := scripted(1, 1, func(_ group.Index, request any) any {
			if set, ok := request.(*op.SetReceiving); ok {
				stored = set.Policy
				return &stored
			}
			return &op.ChannelOrder{}
		})
		_, err := n.SetReceiving(t.Context(), &SetReceiving{Policy: &op.Receiving{Hub: other.NodeID(), FeeLimit: 5000, FeeLimitPPM: given}, TrustUnconfirmed: true})
		require.NoError(t, err)
		require.Equal(t, most, stored.LimitFor(6000))
	}
}
