package node

import (
	"context"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// Incoming lists the unconfirmed deposits to a wallet's Addresses, besides those that it counts already.
func (n *Node) Incoming(ctx context.Context, w *op.Wallet) []chain.Incoming {
	index, ok := n.cfg.Chain.(chain.MempoolIndex)
	if !ok || len(w.Addresses) == 0 {
		return nil
	}
	found := slices.DeleteFunc(index.Incoming(ctx, w.Addresses), func(d chain.Incoming) bool {
		return slices.Contains(w.Sent, d.OutPoint.Hash) || slices.ContainsFunc(w.Coins, func(c op.Coin) bool { return c.OutPoint == d.OutPoint })
	})
	slices.SortFunc(found, func(a, b chain.Incoming) int { return strings.Compare(a.OutPoint.String(), b.OutPoint.String()) })
	return found
}
