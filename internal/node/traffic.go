package node

import (
	"context"

	"harborlane.example/spliced/internal/meter"
)

// Traffic adds up what each shard's leader has counted of late. Only a hub counts.
func (n *Node) Traffic(ctx context.Context, r *meter.Read) (*meter.Reading, error) {
	readings, err := callShards[meter.Reading](ctx, n, r)
	if err != nil {
		return nil, err
	}
	return meter.Merge(readings), nil
}

// ForwardedHere returns what this machine has counted since it started. It asks no group.
func (n *Node) ForwardedHere() (total meter.Forwards) {
	for i := range n.meters {
		total.Add(n.meters[i].Total())
	}
	return total
}
