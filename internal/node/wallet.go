package node

import (
	"cmp"
	"context"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/op"
)

// NewAddress returns an unused script of the on-chain wallet.
func (n *Node) NewAddress(ctx context.Context, r *op.NewAddress) (*op.Address, error) {
	return call[op.Address](ctx, n, group.Control, r)
}

// GetWallet returns the node's money on chain.
func (n *Node) GetWallet(ctx context.Context, r *op.GetWallet) (*op.Wallet, error) {
	return call[op.Wallet](ctx, n, group.Control, r)
}

// Withdraw pays from the on-chain wallet.
func (n *Node) Withdraw(ctx context.Context, request *op.Withdraw) (*op.Withdrawn, error) {
	r := *request
	if err := cmp.Or(checkOutput(r.Script, r.Amount), settleFeeRate(&r.FeeRate, false)); err != nil {
		return nil, err
	}
	if err := n.bind(ctx, &r.Key, &r); err != nil {
		return nil, err
	}
	return call[op.Withdrawn](ctx, n, group.Control, &r)
}
