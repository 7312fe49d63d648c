package node

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Info says what a node is.
type Info struct {
	ID      ln.NodeID
	Network string
	// Height is the tip of the chain source.
	Height int32
	// Blind says why that cannot be taken for the present, if it cannot.
	Blind       string
	FeeRate     ln.FeeRate
	Coordinator bool
	Shards      int
	PeerAddrs   []string
	Policy      ln.Policy
}

// Info asks no group, so it answers even on a machine that is cut off from the others.
func (n *Node) Info() Info {
	return Info{
		ID: n.ID(), Network: n.cfg.Params.Name, Height: n.cfg.Chain.Tip().Height, FeeRate: n.cfg.Chain.FeeRate(),
		Coordinator: n.cfg.Coordinator, Shards: len(n.slots().Owners()), PeerAddrs: n.peerAddrs(), Policy: n.cfg.Policy, Blind: n.Sight().Reason,
	}
}

// Balance is the node's money. Each group is read at its own moment, so money that moves between
// them meanwhile may be counted in both or in neither.
type Balance struct {
	op.Totals
	Wallet op.Wallet
	// Omission is as in chain.Sight.
	Omission string
}

// Incomplete gives the reasons why the node may own more.
func (b *Balance) Incomplete() []string {
	reasons := (b.Doubts | b.Wallet.Doubts).Texts()
	if b.Omission != "" {
		reasons = append(reasons, b.Omission)
	}
	return reasons
}

// Balance adds up the channels of every shard, and reads the wallet.
func (n *Node) Balance(ctx context.Context) (*Balance, error) {
	var wallet *op.Wallet
	var reading errgroup.Group
	reading.Go(func() (err error) {
		wallet, err = n.GetWallet(ctx, &op.GetWallet{WithAddresses: true})
		return err
	})
	shards, err := callShards[op.Totals](ctx, n, &op.GetTotals{})
	if err := cmp.Or(err, reading.Wait()); err != nil {
		return nil, err
	}
	b := &Balance{Wallet: *wallet, Totals: op.Totals{Stale: wallet.Stale}, Omission: n.Sight().Omission}
	for _, totals := range shards {
		b.Add(totals)
	}
	return b, nil
}
