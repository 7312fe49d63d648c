package node

import (
	"context"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Info says what a node is.
type Info struct {
	ID      ln.NodeID
	Network string
	// Height is the tip of the chain source.
	Height      int32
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
		Coordinator: n.cfg.Coordinator, Shards: n.cfg.Shards, PeerAddrs: n.peerAddrs(), Policy: n.cfg.Policy,
	}
}

// Balance is the node's money. Each group is read at its own moment, so money that moves between
// them meanwhile may be counted in both or in neither.
type Balance struct {
	// Local is our share of the open channels. Spendable is the part of it that payments can use.
	Local, Spendable, Receivable ln.Msat
	// InFlight is held by unfinished payments, in either direction.
	InFlight ln.Msat
	// PendingIn and PendingOut are what splices will add to and take from Local when they lock.
	PendingIn, PendingOut ln.Sat
	// Opening and Closing are our share of the channels that are not yet, or no longer, open.
	Opening, Closing ln.Msat
	Wallet           op.Wallet
}

// Balance adds up the channels of every shard, and reads the wallet.
func (n *Node) Balance(ctx context.Context) (*Balance, error) {
	channels, err := n.ListChannels(ctx, &op.ListChannels{})
	if err != nil {
		return nil, err
	}
	wallet, err := n.GetWallet(ctx, &op.GetWallet{})
	if err != nil {
		return nil, err
	}
	b := &Balance{Wallet: *wallet}
	for i := range channels {
		b.add(&channels[i])
	}
	return b, nil
}

func (b *Balance) add(c *op.Channel) {
	switch c.Status {
	case op.ChannelOpening:
		b.Opening += c.Local
	case op.ChannelOpen:
		b.Local += c.Local
		b.Spendable += c.Spendable
		b.Receivable += c.Receivable
		b.PendingIn += max(c.Pending, 0)
		b.PendingOut += max(-c.Pending, 0)
	case op.ChannelClosing, op.ChannelForceClosing:
		b.Closing += c.Recovering.Msat()
		return
	case op.ChannelClosed:
		return
	}
	b.InFlight += c.InFlight
}
