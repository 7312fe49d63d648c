package node

import (
	"context"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/lnurl"
)

// ActionOf returns what the server of an LNURL wanted shown for the payment of a key, or nil. The key's binding has that, with the invoice.
func (n *Node) ActionOf(ctx context.Context, key string) (*lnurl.Action, error) {
	bound, err := call[op.Bound](ctx, n, n.shardOf([]byte(key)), &op.FindKey{Key: key})
	if err != nil {
		return nil, err
	}
	return billIn(string(bound.Salt)).Action, nil
}
