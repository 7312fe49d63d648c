package node

import (
	"context"
	"net/url"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/lnurl"
)

// ResolveWithdrawCode asks an LNURL-withdraw code's server how much it would pay.
func (n *Node) ResolveWithdrawCode(ctx context.Context, code *url.URL) (*lnurl.Terms, error) {
	return n.lnurl.WithdrawTerms(ctx, code)
}

// Redeem asks a code's server to pay one of our invoices.
type Redeem struct {
	// Code comes from lnurl.ParseWithdraw.
	Code *url.URL
	Hash ln.Hash
}

// Redeem returns the invoice as it is after the server's yes. It is safe to repeat, since an invoice is paid at most once.
func (n *Node) Redeem(ctx context.Context, r *Redeem) (*op.Invoice, error) {
	read := func() (*op.Invoice, error) { return n.GetInvoice(ctx, &op.GetInvoice{Hash: r.Hash}) }
	inv, err := read()
	switch {
	case err != nil || !inv.Paid.IsZero() || inv.Status == op.InvoiceHeld:
		return inv, err
	case inv.Status != op.InvoiceOpen:
		return nil, op.BadField("payment_hash", "its invoice is %s", inv.Status)
	}
	refusal := n.lnurl.Withdraw(ctx, r.Code, inv.Text, inv.Amount)
	// A server may pay before it answers, and refuses a code that an earlier call has used.
	if inv, err = read(); refusal != nil && (err != nil || inv.Status == op.InvoiceOpen) {
		return nil, refusal
	}
	return inv, err
}
