package node

import (
	"context"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// ReloadPrices has this machine charge what its settings now say, in the groups that it leads.
func (n *Node) ReloadPrices(ctx context.Context) (*op.Prices, error) {
	if n.cfg.ReadPrices == nil {
		return nil, op.Errorf(op.Unsupported, "this node has no file of settings")
	}
	prices, err := n.cfg.ReadPrices()
	if err != nil {
		return nil, op.Errorf(op.Invalid, "%v; the prices are unchanged", err)
	}
	n.prices.Store(prices)
	n.peers.SetTrampoline(prices.TrampolineIn(n.cfg.Trampoline))
	return prices, n.Ready(ctx) // A shard takes them up in its next Step.
}

func (n *Node) policy() ln.Policy {
	if p := n.prices.Load(); p != nil {
		return p.Forwarding.In(n.cfg.Policy)
	}
	return n.cfg.Policy
}
