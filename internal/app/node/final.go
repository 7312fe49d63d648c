package node

import (
	"context"
	"slices"

	"harborlane.example/spliced/internal/contract/op"
)

// CheckedInvoice is an invoice with its finality.
type CheckedInvoice struct {
	*op.Invoice
	// Final says that it is paid, and that no close of a channel can change that.
	Final bool
}

// CheckInvoice is GetInvoice that also asks every shard whether the payment could yet be lost.
func (n *Node) CheckInvoice(ctx context.Context, r *op.GetInvoice) (*CheckedInvoice, error) {
	inv, err := n.GetInvoice(ctx, r)
	if err != nil || inv.Status != op.InvoicePaid {
		return &CheckedInvoice{Invoice: inv}, err
	}
	stakes, err := callShards[op.Stake](ctx, n, &op.GetStake{Hash: inv.Hash})
	if err != nil {
		return nil, err
	}
	// A channel may have reported a loss, and then ended, since the first read.
	if inv, err = n.GetInvoice(ctx, r); err != nil {
		return nil, err
	}
	return &CheckedInvoice{inv, inv.Status == op.InvoicePaid && !slices.ContainsFunc(stakes, func(s *op.Stake) bool { return s.AtRisk })}, nil
}
