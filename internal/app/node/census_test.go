package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

func TestACensusCountsTheReserveThatHasNoCoinsOfItsOwn(t *testing.T) {
	for spendable, want := range map[ln.Sat][]ln.Sat{5000: {2000, 3250}, 500: {750, 0}} {
		n, _ := scripted(1, 1, func(_ group.Index, request any) any {
			switch request.(type) {
			case *op.GetWallet:
				return &op.Wallet{Spendable: spendable, AnchorReserve: 250}
			case *op.GetCensus:
				return op.NewCensus(0)
			case *op.GetWebhooks:
				return &op.Webhooks{}
			case *op.ListSettlements:
				return &op.Settlements{}
			}
			return &op.Recovery{}
		})
		n.cfg.Coordinator, n.cfg.AnchorReserve = true, 2000
		c, err := n.Census(t.Context())
		require.NoError(t, err)
		require.Equal(t, want, []ln.Sat{c.Wallet.AnchorReserve, c.Wallet.Spendable})
	}
}
