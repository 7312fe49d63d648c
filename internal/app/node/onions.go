package node

import (
	"context"

	"harborlane.example/spliced/internal/contract/op"
)

// Onions says whether a node sends short onions, and invites them in its invoices. They save the
// hub work, and show it that a route begins and ends at its peers. See journal/onions.md.
type Onions string

// The choices. The zero value is AutoOnions.
const (
	// AutoOnions are short only where the hub knows the node for an end anyway: it does not
	// listen, and has no second peer.
	AutoOnions  Onions = "auto"
	FullOnions  Onions = "full"
	ShortOnions Onions = "short"
)

func (n *Node) usesShortOnions(ctx context.Context) (bool, error) {
	switch {
	case n.cfg.Onions == ShortOnions:
		return true, nil
	case n.cfg.Onions == FullOnions, n.cfg.Coordinator, n.cfg.Listener != nil:
		return false, nil
	}
	shards, err := callShards[op.Peers](ctx, n, &op.ListPeers{})
	if err != nil {
		return false, err
	}
	peers := 0
	for _, shard := range shards {
		peers += len(shard.Peers)
	}
	return peers <= 1, nil
}
