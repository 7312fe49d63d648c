package node

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"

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
	// A code works once, and its server pays only after its yes.
	if why, err := n.lacksRoom(ctx, inv); err != nil {
		return nil, err
	} else if why != "" {
		return nil, op.BadField("payment_hash", "%s; the code has not been used", why)
	}
	refusal := n.lnurl.Withdraw(ctx, r.Code, inv.Text, inv.Amount)
	// A server may pay before it answers, and refuses a code that an earlier call has used.
	if inv, err = read(); refusal != nil && (err != nil || inv.Status == op.InvoiceOpen) {
		return nil, refusal
	}
	return inv, err
}

// lacksRoom says why an open invoice could not be paid now, or returns "".
func (n *Node) lacksRoom(ctx context.Context, inv *op.Invoice) (string, error) {
	if n.cfg.Coordinator || inv.OpeningFee > 0 && !inv.Fallback {
		return "", nil
	}
	channels, err := n.openChannels(ctx)
	if err != nil {
		return "", err
	}
	var hints [][]ln.Hop
	if decoded, _ := decodeInvoice(inv.Text); decoded != nil {
		hints = decoded.Hints
	}
	var room ln.Msat
	for _, c := range channels {
		if len(hints) == 0 || slices.ContainsFunc(hints, func(hops []ln.Hop) bool { return hops[0].Node == c.Peer }) {
			room += max(c.Receivable, c.ReceivableOnTrust)
		}
	}
	lacks := fmt.Sprintf("the wallet can receive no more than %d msat", room)
	switch {
	case room >= max(inv.Amount, 1):
		return "", nil
	case !inv.Fallback || len(hints) == 0:
		return lacks, nil
	}
	policy, err := n.GetReceiving(ctx, &op.GetReceiving{})
	if err != nil {
		return "", err
	}
	_, err = n.checkPrice(ctx, inv.Amount, &Purchase{Peer: hints[0][0].Node, Token: policy.Token, FeeLimit: inv.OpeningFee}, nil)
	if refusal, ok := errors.AsType[*op.Error](err); ok && !refusal.Code.Retryable() && refusal.Code != op.NoAnswer {
		return fmt.Sprintf("%s, and no room can be bought now: %s", lacks, refusal.Message), nil
	}
	return "", err
}
