package api

import (
	"context"
	"encoding/hex"
	"time"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) CreateInvoice(ctx context.Context, r *pb.CreateInvoiceRequest) (*pb.CreateInvoiceResponse, error) {
	p := s.parser()
	request := &node.NewInvoice{
		Amount: ln.Msat(r.AmountMsat), Description: r.Description, Expiry: time.Duration(r.ExpirySeconds) * time.Second,
		Key: r.IdempotencyKey, ExternalID: r.ExternalId,
	}
	if r.PaymentHash != "" {
		request.Hold = new(p.hash(r.PaymentHash))
	}
	if r.DescriptionHash != "" {
		request.DescriptionHash = new([32]byte)
		p.hex("description_hash", r.DescriptionHash, request.DescriptionHash[:])
	}
	if b := r.BuyChannel; b != nil {
		// A peer that is trusted can make any invoice look paid.
		request.Buy = &node.Purchase{Peer: p.hub(b.NodeId), Token: b.Token, FeeLimit: ln.Msat(b.OpeningFeeLimitMsat), TrustUnconfirmed: b.TrustUnconfirmed}
	}
	return ask(ctx, p, s.node.CreateInvoice, request, func(i *op.Invoice) *pb.CreateInvoiceResponse {
		return &pb.CreateInvoiceResponse{Invoice: invoiceView(i), Warning: i.Warning}
	})
}

func (s *service) QuoteChannel(ctx context.Context, r *pb.QuoteChannelRequest) (*pb.QuoteChannelResponse, error) {
	p := s.parser()
	request := &op.OrderChannel{Peer: p.hub(r.NodeId), Token: r.Token, Amount: ln.Msat(r.AmountMsat)}
	return ask(ctx, p, s.node.OrderChannel, request, func(o *op.ChannelOrder) *pb.QuoteChannelResponse {
		return &pb.QuoteChannelResponse{NodeId: o.Peer.String(), OpeningFeeMsat: int64(o.Fee), ReserveSat: int64(o.Reserve)}
	})
}

func (s *service) SettleInvoice(ctx context.Context, r *pb.SettleInvoiceRequest) (*pb.SettleInvoiceResponse, error) {
	p := s.parser()
	request := &op.SettleInvoice{}
	p.hex("preimage", r.Preimage, request.Preimage[:])
	invoice, err := ask(ctx, p, s.node.SettleInvoice, request, invoiceView)
	return &pb.SettleInvoiceResponse{Invoice: invoice}, err
}

func (s *service) CancelInvoice(ctx context.Context, r *pb.CancelInvoiceRequest) (*pb.CancelInvoiceResponse, error) {
	p := s.parser()
	invoice, err := ask(ctx, p, s.node.CancelInvoice, &op.CancelInvoice{Hash: p.hash(r.PaymentHash)}, invoiceView)
	return &pb.CancelInvoiceResponse{Invoice: invoice}, err
}

func (s *service) GetInvoice(ctx context.Context, r *pb.GetInvoiceRequest) (*pb.GetInvoiceResponse, error) {
	p := s.parser()
	request := &op.GetInvoice{Key: r.IdempotencyKey}
	if r.IdempotencyKey == "" {
		request.Hash = p.hash(r.PaymentHash)
	} else if r.PaymentHash != "" {
		p.fail("idempotency_key", "cannot be given together with payment_hash")
	}
	if r.CheckFinal {
		return ask(ctx, p, s.node.CheckInvoice, request, func(i *node.CheckedInvoice) *pb.GetInvoiceResponse {
			return &pb.GetInvoiceResponse{Invoice: invoiceView(i.Invoice), Final: i.Final}
		})
	}
	invoice, err := ask(ctx, p, s.node.GetInvoice, request, invoiceView)
	return &pb.GetInvoiceResponse{Invoice: invoice}, err
}

func (*service) DecodeInvoice(_ context.Context, r *pb.DecodeInvoiceRequest) (*pb.DecodeInvoiceResponse, error) {
	inv, err := node.DecodeInvoice(r.Invoice)
	if err != nil {
		return nil, err
	}
	view := &pb.DecodeInvoiceResponse{
		NodeId: inv.Payee.String(), PaymentHash: inv.Hash.String(), AmountMsat: int64(inv.Amount), Description: destination.SafeText(inv.Description),
		CreatedAt: timestamp(inv.Created), ExpiresAt: timestamp(inv.Expires()), Network: inv.Network, FinalExpiryDeltaBlocks: inv.FinalDelta,
		RouteHints: each(inv.Hints, func(hops *[]ln.Hop) *pb.RouteHint { return &pb.RouteHint{Hops: each(*hops, hintView)} }),
	}
	if inv.DescriptionHash != nil {
		view.DescriptionHash = hex.EncodeToString(inv.DescriptionHash[:])
	}
	return view, nil
}

// paidBy names the right that a quote of everything needs for a code, since it has the payee asked for an invoice.
var paidBy = map[destination.Kind]string{destination.LNURL: "PayLightningAddress", destination.Offer: "PayOffer"}

func (s *service) QuotePayment(ctx context.Context, r *pb.QuotePaymentRequest) (*pb.QuotePaymentResponse, error) {
	p := s.parser()
	request := &node.PayInvoice{Invoice: r.Invoice, Amount: ln.Msat(r.AmountMsat), Channel: p.optionalChannel(ctx, r.Channel), TrustHub: r.TrustHub}
	quote := s.node.QuotePayment
	if r.All {
		quote = s.node.QuoteAll
		if method := paidBy[destination.Classify(r.Invoice).Kind]; method != "" {
			if err := visitOf(ctx).checkRight(ctx, s.node, method); err != nil {
				return nil, err
			}
		}
	}
	return ask(fetchingFor(ctx), p, quote, request, func(q *op.PaymentQuote) *pb.QuotePaymentResponse {
		return &pb.QuotePaymentResponse{AmountMsat: int64(q.Amount), FeeMsat: int64(q.Fee), Parts: int32(q.Parts), Trampoline: q.Trampoline}
	})
}

func (s *service) PruneHistory(ctx context.Context, r *pb.PruneHistoryRequest) (*pb.PruneHistoryResponse, error) {
	p := s.parser()
	return ask(ctx, p, s.node.PruneHistory, new(p.time("before", r.Before)), func(c *node.PruneCounts) *pb.PruneHistoryResponse {
		return &pb.PruneHistoryResponse{Payments: c.Payments, Invoices: c.Invoices, Events: c.Events}
	})
}

func (s *service) PayInvoice(ctx context.Context, r *pb.PayInvoiceRequest) (*pb.PayInvoiceResponse, error) {
	p := s.parser()
	payment, err := ask(ctx, p, mustSucceed(s.node.PayInvoice), &node.PayInvoice{
		Key: r.IdempotencyKey, Invoice: r.Invoice, Amount: ln.Msat(r.AmountMsat), TrustHub: r.TrustHub,
		FeeLimit: ln.Msat(r.GetFeeLimitMsat()), NoFee: isZero(r.FeeLimitMsat), Channel: p.optionalChannel(ctx, r.Channel),
	}, paymentView)
	return &pb.PayInvoiceResponse{Payment: payment}, err
}

func (s *service) Keysend(ctx context.Context, r *pb.KeysendRequest) (*pb.KeysendResponse, error) {
	p := s.parser()
	payment, err := ask(ctx, p, mustSucceed(s.node.Keysend), &node.Keysend{
		Key: p.key(r.IdempotencyKey), Payee: p.nodeID("node_id", r.NodeId), Amount: ln.Msat(r.AmountMsat), Hints: p.hints(r.Hints),
		FeeLimit: ln.Msat(r.GetFeeLimitMsat()), NoFee: isZero(r.FeeLimitMsat), Channel: p.optionalChannel(ctx, r.Channel),
	}, paymentView)
	return &pb.KeysendResponse{Payment: payment}, err
}

func isZero(limit *int64) bool { return limit != nil && *limit == 0 }

// mustSucceed turns a failed payment into a failed call, so that a caller who checks only the
// call's status never takes one for paid.
func mustSucceed[R any](pay method[R, op.Payment]) method[R, op.Payment] {
	return func(ctx context.Context, request *R) (*op.Payment, error) {
		payment, err := pay(ctx, request)
		if err != nil {
			return nil, err
		}
		return payment, unlessSucceeded(payment)
	}
}

func unlessSucceeded(payment *op.Payment) error {
	switch {
	case payment.Status == op.PaymentSucceeded:
		return nil
	case payment.Failure != nil:
		return payment.Failure
	}
	return op.Errorf(NoAnswer, "payment %s is %s", payment.Hash, payment.Status)
}

func (s *service) GetPayment(ctx context.Context, r *pb.GetPaymentRequest) (*pb.GetPaymentResponse, error) {
	p := s.parser()
	request := &op.GetPayment{}
	switch {
	case r.IdempotencyKey == "":
		request.Hash = p.hash(r.PaymentHash)
	case r.PaymentHash == "":
		return ask(ctx, p, withAction(s.node, s.node.GetPaymentByKey), &op.FindKey{Key: r.IdempotencyKey}, foundPaymentView)
	default:
		p.fail("idempotency_key", "cannot be given together with payment_hash")
	}
	return ask(ctx, p, withAction(s.node, s.node.GetPayment), request, foundPaymentView)
}

// withAction has a lookup also give what a payment has bought, if it has succeeded.
func withAction[R any](n *node.Node, find func(context.Context, R) (*op.Payment, error)) func(context.Context, R) (*node.AddressPayment, error) {
	return func(ctx context.Context, request R) (*node.AddressPayment, error) {
		payment, err := find(ctx, request)
		found := &node.AddressPayment{Payment: payment}
		if err == nil && payment.Status == op.PaymentSucceeded {
			found.Action, err = n.ActionOf(ctx, payment.Key)
		}
		return found, err
	}
}

func foundPaymentView(p *node.AddressPayment) *pb.GetPaymentResponse {
	return &pb.GetPaymentResponse{Payment: paymentView(p.Payment), SuccessAction: actionView(p.Action, p.Preimage)}
}

func (s *service) ListInvoices(ctx context.Context, r *pb.ListInvoicesRequest) (*pb.ListInvoicesResponse, error) {
	invoices, next, err := onePage(ctx, s.parser(), r, s.node.Invoices, invoiceView)
	return &pb.ListInvoicesResponse{Invoices: invoices, NextPageToken: next}, err
}

func (s *service) ListPayments(ctx context.Context, r *pb.ListPaymentsRequest) (*pb.ListPaymentsResponse, error) {
	payments, next, err := onePage(ctx, s.parser(), r, s.node.Payments, paymentView)
	for _, p := range payments {
		if p.Failure != nil {
			p.Failure.AttemptToken = "" // a later refusal may have replaced the one in the row
		}
	}
	return &pb.ListPaymentsResponse{Payments: payments, NextPageToken: next}, err
}
