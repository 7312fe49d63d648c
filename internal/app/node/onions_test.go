package node

import (
	"net"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

func TestOnionsAreShortOnlyWhereTheyShowNothingNew(t *testing.T) {
	text, err := (&invoice.Invoice{
		Network: invoice.Network(&chaincfg.RegressionNetParams), Payee: other.NodeID(), Amount: 1000, Hash: ln.Hash{1}, Secret: [32]byte{1},
		Created: time.Now(), Expiry: time.Hour, FinalDelta: 40, Features: invoice.OwnFeatures(true),
	}).Encode(other.NodeKey())
	require.NoError(t, err)
	for name, c := range map[string]struct {
		onions       Onions
		hub, listens bool
		peers        [2]int // in each shard
		short        bool
	}{
		"a phone":                 {peers: [2]int{1}, short: true},
		"a hub":                   {hub: true},
		"a listener":              {listens: true, peers: [2]int{1}},
		"two peers":               {peers: [2]int{2}},
		"two peers in two shards": {onions: AutoOnions, peers: [2]int{1, 1}},
		"set to full":             {onions: FullOnions, peers: [2]int{1}},
		"set to short":            {onions: ShortOnions, listens: true, peers: [2]int{2}, short: true},
	} {
		n, g := scripted(1, 2, func(to group.Index, request any) any {
			switch r := request.(type) {
			case *op.ListPeers:
				return &op.Peers{Peers: make([]op.Peer, c.peers[to-group.Shard(0)])}
			case *op.AddInvoice:
				return &op.Invoice{Text: r.Text}
			}
			return &op.Channels{}
		})
		n.cfg.Onions, n.cfg.Coordinator = c.onions, c.hub
		if c.listens {
			n.cfg.Listener = &net.TCPListener{}
		}
		_, err = n.PayInvoice(t.Context(), &PayInvoice{Key: "k", Invoice: text})
		require.NoError(t, err, name)
		require.Equal(t, c.short, g.asked[len(g.asked)-1].(*op.Pay).ShortOnion, name)
		require.Equal(t, c.short, g.asked[len(g.asked)-1].(*op.Pay).LocalOnion, name)

		made, err := n.CreateInvoice(t.Context(), &NewInvoice{})
		require.NoError(t, err, name)
		own, err := invoice.Decode(made.Text)
		require.NoError(t, err, name)
		require.Equal(t, c.short, own.TakesShortOnions(), name)
		require.Equal(t, c.short, own.TakesLocalOnions(), name)
	}
}
