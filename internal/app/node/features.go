package node

import (
	"context"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/move"
)

// clusterHas is format.Has for an API call. A machine that was cut off, or has an old or empty disk, is behind its cluster's
// format until it hears from the others. So a no rests on an answer from the group that the feature concerns.
func (n *Node) clusterHas(ctx context.Context, f format.Feature, concerned group.Index) (bool, error) {
	if format.Has(f) {
		return true, nil
	}
	if _, err := n.ask(ctx, concerned, &move.GetMap{}); err != nil {
		return false, unheard(err)
	}
	return format.Has(f), nil
}
