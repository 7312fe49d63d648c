package node

import (
	"context"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/op"
)

// Recovery says whether the node runs on a stale backup, and how many of that backup's channels have yet to close.
func (n *Node) Recovery(ctx context.Context) (*op.Recovery, error) {
	return n.sumRecovery(ctx, &op.GetRecovery{})
}

// Recover has a node go on from a stale backup. On any other it does nothing, so it is safe to repeat.
func (n *Node) Recover(ctx context.Context) (*op.Recovery, error) {
	// The mark must follow this disk before anything is signed on it.
	if err := n.cfg.Host.AcceptDisk(); err != nil {
		return nil, op.Errorf(op.Unavailable, "cannot write the freshness mark: %v", err)
	}
	return n.sumRecovery(ctx, &op.Recover{})
}

func (n *Node) sumRecovery(ctx context.Context, request any) (*op.Recovery, error) {
	groups, err := callRange[op.Recovery](ctx, n, group.Control, group.Shard(n.cfg.Shards), request)
	if err != nil {
		return nil, err
	}
	sum := new(op.Recovery)
	for _, r := range groups {
		sum.Add(r)
	}
	return sum, nil
}
