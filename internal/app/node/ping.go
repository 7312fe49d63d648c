package node

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// Heard reports whether a peer has answered a ping that was sent since a time, and its shard has been given all before that. If not,
// it pings the peer. After a sleep nothing else tells a dead link from a quiet one.
func (n *Node) Heard(ctx context.Context, id ln.NodeID, since time.Time) (bool, error) {
	if !n.peers.Heard(id, since) {
		return false, nil
	}
	_, err := callOccupied[op.Done](ctx, n, n.shardOf(id[:]), &op.Mark{})
	return err == nil, err
}
