package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/control/tokens"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// outflowOf returns nil for a request whose money leaves during its call, if at all.
func outflowOf(ctx context.Context, n *node.Node, request proto.Message) (*op.Outflow, error) {
	switch r := request.(type) {
	case *pb.PayInvoiceRequest:
		if inv, err := node.DecodeInvoice(r.Invoice); err == nil {
			return &op.Outflow{Hash: inv.Hash}, nil
		}
	case *pb.KeysendRequest:
		return &op.Outflow{Key: r.IdempotencyKey}, nil
	case *pb.PayLightningAddressRequest:
		return &op.Outflow{Key: r.IdempotencyKey}, nil
	case *pb.PayOfferRequest:
		return &op.Outflow{Key: r.IdempotencyKey}, nil
	case *pb.BuyInboundRequest:
		return spliceOutflow(ctx, n, r.IdempotencyKey, r.Channel)
	case spliceRequest:
		return spliceOutflow(ctx, n, r.GetIdempotencyKey(), r.GetChannel())
	}
	return nil, nil
}

func spliceOutflow(ctx context.Context, n *node.Node, key, channel string) (*op.Outflow, error) {
	p := &parser{node: n}
	alias := p.spliced(ctx, channel)
	return &op.Outflow{Key: key, Channel: alias.String()}, p.err
}

// outflowReview finds out which of the charges that are due to lapse may.
type outflowReview struct {
	node *node.Node
	// splices has those of each channel that has been asked about.
	splices map[string]*op.Splices
}

// reviewEvery bounds the finished splices that a revocation must look up, since no limit has an unlimited token's reviewed.
const reviewEvery = time.Hour

// ReviewOutflows forgets those that have ended, while this machine leads the control group. It returns when ctx ends.
func ReviewOutflows(ctx context.Context, n *node.Node) { keepReviewing(ctx, n, time.Tick(reviewEvery)) }

func keepReviewing(ctx context.Context, n *node.Node, ticks <-chan time.Time) {
	for {
		select {
		case now := <-ticks:
			if n.LeadsControl() {
				round, cancel := context.WithTimeout(ctx, reviewEvery)
				_, _ = reviewOutflows(round, n, "", now) // The next round takes up what this one leaves.
				cancel()
			}
		case <-ctx.Done():
			return
		}
	}
}

// reviewOutflows takes a token's name, or none for all tokens. It reports whether any has ended.
func reviewOutflows(ctx context.Context, n *node.Node, token string, now time.Time) (freed bool, _ error) {
	review := outflowReview{n, map[string]*op.Splices{}}
	for page := (node.Page{Size: MaxPageSize}); ; {
		list, err := n.Outflows(ctx, page)
		if err != nil {
			return false, err
		}
		var ended []op.Outflow
		for _, o := range list.Items {
			if (token == "" || o.Token == token) && now.Sub(o.Since).Abs() >= tokens.Window && review.hasEnded(ctx, &o) {
				ended = append(ended, o)
			}
		}
		if len(ended) > 0 {
			if _, err := n.EndOutflows(ctx, &op.EndOutflows{Ended: ended}); err != nil {
				return false, err
			}
			freed = true
		}
		if page.After = list.Next; len(page.After) == 0 {
			return freed, nil
		}
	}
}

// hasEnded also sets Left. What may have been carried out at an unknown time counts from now.
func (r outflowReview) hasEnded(ctx context.Context, o *op.Outflow) (ended bool) {
	ask := r.payment
	if o.Channel != "" {
		ask = r.splice
	}
	ended, err := ask(ctx, o)
	failure, refused := errors.AsType[*op.Error](err)
	switch {
	case !refused || failure.Code.Retryable() || failure.Code == op.NoAnswer:
		return ended
	case failure.Code == op.OutcomeUnknown:
		o.Left = time.Now()
	}
	return true
}

func (r outflowReview) payment(ctx context.Context, o *op.Outflow) (ended bool, err error) {
	var p *op.Payment
	if o.Key != "" {
		p, err = r.node.GetPaymentByKey(ctx, &op.FindKey{Key: o.Key})
	} else {
		p, err = r.node.GetPayment(ctx, &op.GetPayment{Hash: o.Hash})
	}
	if err == nil && p.Status != op.PaymentFailed {
		o.Left = p.Ended
	}
	return err == nil && p.Status != op.PaymentPending, err
}

func (r outflowReview) splice(ctx context.Context, o *op.Outflow) (ended bool, err error) {
	if r.splices[o.Channel] == nil {
		p := &parser{node: r.node}
		alias := p.channel(ctx, o.Channel)
		if p.err != nil {
			return false, p.err
		}
		// A lock from before then has left the Window.
		if r.splices[o.Channel], err = r.node.ChannelSplices(ctx, alias, time.Now().Add(-tokens.Window)); err != nil {
			return false, err
		}
	}
	return spliceEnded(o, r.splices[o.Channel]), nil
}

func spliceEnded(o *op.Outflow, all *op.Splices) bool {
	for _, resized := range all.Resizes {
		if resized.Key == o.Key || slices.ContainsFunc(resized.Payouts, func(p op.Payout) bool { return p.Key == o.Key }) {
			o.Left = resized.At
		}
	}
	return !slices.ContainsFunc(all.Splices, func(s op.Splice) bool {
		return s.Key == o.Key && unfinished(s)
	})
}

func unfinished(s op.Splice) bool {
	return s.Status == op.SpliceQueued || s.Status == op.SpliceNegotiating || s.Status == op.SplicePending
}
