package node

import (
	"context"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
)

// Census is the state of the whole node, for monitoring.
type Census struct {
	*op.Census
	Wallet   *op.Wallet
	Recovery *op.Recovery
	// WantedReserve is what the wallet's AnchorReserve should be.
	WantedReserve ln.Sat
	// Surplus is what waits to be swept to cold storage.
	Surplus ln.Sat
	// StrangerLimit and PayeeLimit are the most that StrangerStake and PayeeStake may grow to.
	StrangerLimit, PayeeLimit ln.Sat
	// Settlements has the open ones. It is nil unless the node is a hub.
	Settlements *op.Settlements
	Webhooks    []op.Webhook
	// UnreadBelow is as in Balance.
	UnreadBelow int32
}

// Census costs the shards a look at each channel that is in memory.
func (n *Node) Census(ctx context.Context) (*Census, error) {
	wallet, surplus, err := n.surplus(ctx)
	if err != nil {
		return nil, err
	}
	// No other spend may have the part of the reserve that has no coins of its own yet, and a close may.
	kept, uncut := *wallet, min(max(0, n.cfg.AnchorReserve-wallet.AnchorReserve), wallet.Spendable)
	kept.AnchorReserve, kept.Spendable = wallet.AnchorReserve+uncut, wallet.Spendable-uncut
	c := &Census{Census: op.NewCensus(wallet.Height), Wallet: &kept, WantedReserve: n.cfg.AnchorReserve, Surplus: surplus, UnreadBelow: n.cfg.UnreadBelow}
	c.StrangerLimit, c.PayeeLimit = n.cfg.Strangers.Most(risk.Plain), n.cfg.Strangers.Most(risk.Windowed)
	shards, err := callShards[op.Census](ctx, n, &op.GetCensus{})
	if err != nil {
		return nil, err
	}
	for _, shard := range shards {
		c.Add(shard)
	}
	if c.Recovery, err = n.Recovery(ctx); err != nil {
		return nil, err
	}
	hooks, err := n.GetWebhooks(ctx, &op.GetWebhooks{})
	if err != nil {
		return nil, err
	}
	c.Webhooks = hooks.Webhooks
	if n.cfg.Coordinator {
		c.Settlements, err = n.ListSettlements(ctx, &op.ListSettlements{OpenOnly: true})
	}
	return c, err
}

// LeadsControl reports whether this machine leads the control group, which one at most does for long.
func (n *Node) LeadsControl() bool { return n.leadsHere(group.Control) }

// Space describes this machine's disk.
func (n *Node) Space() replica.Space { return n.cfg.Host.Space() }

// RemoteMarkFailing reports whether this machine should keep its freshness mark in a vault, and cannot.
func (n *Node) RemoteMarkFailing() bool { return n.cfg.Host.RemoteMarkFailing() }

// ShortOfSpace reports whether this machine refuses new payments for want of disk space.
func (n *Node) ShortOfSpace() bool { return n.cfg.Host.ShortOfSpace() }
