package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// Info says what a node is.
type Info struct {
	ID      ln.NodeID
	Network string
	// Height is the tip of the chain source.
	Height int32
	// ChainUnsynced says why that cannot be taken for the present, if it cannot.
	ChainUnsynced string
	FeeRate       ln.FeeRate
	Coordinator   bool
	Shards        int
	PeerAddrs     []string
	Policy        ln.Policy
}

// Info asks no group, so it answers even on a machine that is cut off from the others.
func (n *Node) Info() Info {
	return Info{
		ID: n.ID(), Network: n.cfg.Params.Name, Height: n.cfg.Chain.Tip().Height, FeeRate: n.cfg.Chain.FeeRate(),
		Coordinator: n.cfg.Coordinator, Shards: len(n.slots().Owners()), PeerAddrs: n.peerAddrs(), Policy: n.policy(), ChainUnsynced: n.Sight().Doubt(),
	}
}

// Balance is the node's money. A hub's groups are each read at their own moment, so money that moves between
// them meanwhile may be counted in both or in neither.
type Balance struct {
	op.Totals
	Wallet op.Wallet
	// Omission is as in chain.Sight.
	Omission string
	// UnreadBelow, if set, is the height before which the seed may own money that the node has not looked for.
	UnreadBelow int32
	// Reserve is the part of Local that the channel reserves hold. A hub does not add it up.
	Reserve ln.Msat
}

// Total is all that the node owns.
func (b *Balance) Total() ln.Msat { return b.With(&b.Wallet) }

// reserves reads the channels one by one, since the totals of evicted ones have no reserve.
func (n *Node) reserves(ctx context.Context) (sum ln.Msat, _ error) {
	if n.cfg.Coordinator {
		return 0, nil
	}
	channels, err := n.ListChannels(ctx, &op.ListChannels{Live: true})
	for _, c := range channels {
		if c.Status == op.ChannelOpen {
			sum += min(c.Local, c.Reserve.Msat())
		}
	}
	return sum, err
}

// Incomplete gives the reasons why the node may own more.
func (b *Balance) Incomplete() []string {
	reasons := (b.Doubts | b.Wallet.Doubts).Texts()
	if b.Omission != "" {
		reasons = append(reasons, b.Omission)
	}
	if b.UnreadBelow != 0 {
		reasons = append(reasons, fmt.Sprintf("the blocks before %d have not been read, and the seed may be older; restore from a lower height to search them", b.UnreadBelow))
	}
	return reasons
}

// Balance adds up the channels of every shard, and reads the wallet.
func (n *Node) Balance(ctx context.Context) (*Balance, error) {
	trouble := n.VaultStatus().Trouble // It may end between the reading and the answer.
	var reserve ln.Msat
	var reading errgroup.Group
	reading.Go(func() (err error) {
		reserve, err = n.reserves(ctx)
		return err
	})
	wallet, totals, err := n.holdings(ctx, &op.GetWallet{WithAddresses: true})
	if err := cmp.Or(err, reading.Wait()); err != nil {
		return nil, err
	}
	b := &Balance{Wallet: *wallet, Totals: *totals, Omission: n.Sight().Omission, UnreadBelow: n.cfg.UnreadBelow, Reserve: reserve}
	b.Stale = cmp.Or(b.Stale, trouble, n.VaultStatus().Trouble)
	return b, nil
}

// The groups of a phone are read again every cutWait until they agree, for up to cutPatience.
const (
	cutWait     = 10 * time.Millisecond
	cutPatience = 3 * time.Second
)

// holdings reads the wallet and the channels. It waits out a block or a letter that has reached only one of them, and else says that they are stale.
func (n *Node) holdings(ctx context.Context, r *op.GetWallet) (*op.Wallet, *op.Totals, error) {
	for patience := time.Now().Add(cutPatience); ; {
		var read *op.Wallet
		var reading errgroup.Group
		reading.Go(func() (err error) {
			read, err = call[op.Wallet](ctx, n, group.Control, r)
			return err
		})
		shards, err := callShards[op.Totals](ctx, n, &op.GetTotals{})
		if err := cmp.Or(err, reading.Wait()); err != nil {
			return nil, nil, err
		}
		wallet, totals := *read, &op.Totals{Stale: read.Stale}
		for _, one := range shards {
			totals.Add(one)
		}
		if !n.cfg.Coordinator {
			totals.Show(&wallet)
		}
		switch apart := n.keepsHistory() && wallet.Cut != shards[0].Cut; {
		case !apart || totals.Stale != "" || n.VaultStatus().Trouble != "":
			return &wallet, totals, nil
		case time.Now().After(patience):
			totals.Stale = "money may be moving between the wallet and a channel"
			return &wallet, totals, nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(cutWait):
		}
	}
}
