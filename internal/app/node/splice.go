package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// RequestSplice stores a request to resize a channel.
func (n *Node) RequestSplice(ctx context.Context, request *op.RequestSplice) (*op.Splice, error) {
	r, arrived := *request, n.arrival(ctx)
	to, err := n.shardOfAlias(r.Channel)
	if err := cmp.Or(err, checkSplice(&r), settleFeeRate(&r.FeeRate, false)); err != nil {
		return nil, err
	}
	if err := n.bind(ctx, &r.Key, &r); err != nil {
		return nil, err
	}
	if refusal := cmp.Or(n.checkAllowed(r.Script), n.sizeAllIn(ctx, &r)); refusal != nil {
		return callKeyed[op.Splice](ctx, n, arrived, to, &r, refusal)
	}
	until, refusal := n.checkCoins(ctx, &r)
	return callKeyedUntil[op.Splice](ctx, n, arrived, until, to, &r, refusal)
}

// QuoteSplice says what a request would cost now, and changes nothing.
func (n *Node) QuoteSplice(ctx context.Context, request *op.RequestSplice) (*op.SpliceQuote, error) {
	r := *request
	if err := cmp.Or(checkSplice(&r), settleFeeRate(&r.FeeRate, false)); err != nil {
		return nil, err
	}
	if err := cmp.Or(n.checkAllowed(r.Script), n.sizeAllIn(ctx, &r)); err != nil {
		return nil, err
	}
	quote, _, err := n.price(ctx, &op.QuoteSplice{Request: r})
	return quote, err
}

// sizeAllIn turns a request for the whole wallet into one for what that holds now.
func (n *Node) sizeAllIn(ctx context.Context, r *op.RequestSplice) error {
	if !r.AllIn {
		return nil
	}
	quote, _, err := n.price(ctx, &op.QuoteSplice{Request: *r})
	if err == nil {
		r.AllIn, r.Amount, r.Total = false, quote.Delta, quote.Delta+quote.Fee
	}
	return err
}

// price also returns when the channel admitted the request, if it was asked to.
func (n *Node) price(ctx context.Context, q *op.QuoteSplice) (*op.SpliceQuote, time.Time, error) {
	price, err := callChannel[op.PriceSplice](ctx, n, q.Request.Channel, q)
	if err != nil {
		return nil, time.Time{}, err
	}
	priced := *price
	priced.Admit = q.Admit
	quote, err := call[op.SpliceQuote](ctx, n, group.Control, &priced)
	return quote, price.At, err
}

// checkCoins refuses a new splice-in that the wallet cannot fund, which its channel cannot know. Its yes holds only until the time that it returns.
func (n *Node) checkCoins(ctx context.Context, r *op.RequestSplice) (until time.Time, refusal error) {
	if r.Amount <= 0 {
		return time.Time{}, nil
	}
	_, admitted, refusal := n.price(ctx, &op.QuoteSplice{Request: *r, Admit: true})
	return admitted.Add(op.AdmittedFor), refusal
}

func checkSplice(r *op.RequestSplice) error {
	size := max(r.Amount, -r.Amount, leastOfAll(r.All || r.AllIn))
	if err := cmp.Or(checkAll(r.All || r.AllIn, r.Amount), checkAmount("amount_sat", size, 1), checkAmount("fee_limit_sat", r.FeeLimit, 0), checkLabel(r.Description)); err != nil {
		return err
	}
	switch {
	case r.Mode != op.SpliceAuto && r.Mode != op.SpliceNow && r.Mode != op.SpliceJoin:
		return op.BadField("mode", "%q is not a mode", r.Mode)
	case len(r.Script) == 0:
		return nil
	case r.Amount > 0:
		return op.BadField("address", "is only for a splice-out")
	}
	return checkOutput(r.Script, size)
}

// CancelSplice withdraws a channel's request, unless inputs have been signed for it. Without a Key
// it means the request that is the channel's newest now, however late or often the call then arrives.
func (n *Node) CancelSplice(ctx context.Context, request *op.CancelSplice) (*op.Splice, error) {
	r := *request
	if r.Key == "" {
		made, err := callChannel[op.Splices](ctx, n, r.Channel, &op.ListSplices{Channel: r.Channel})
		if err != nil {
			return nil, err
		}
		if len(made.Splices) == 0 {
			return nil, op.Errorf(op.NotFound, "there is no splice of channel %v", r.Channel)
		}
		r.Key = made.Splices[len(made.Splices)-1].Key
	}
	return callChannel[op.Splice](ctx, n, r.Channel, &r)
}

// BumpSplice replaces a channel's standard splice with one at a higher fee rate.
func (n *Node) BumpSplice(ctx context.Context, request *op.BumpSplice) (*op.Channel, error) {
	r := *request
	if err := cmp.Or(settleFeeRate(&r.FeeRate, true), checkAmount("fee_limit_sat", r.FeeLimit, 0)); err != nil {
		return nil, err
	}
	return callChannel[op.Channel](ctx, n, r.Channel, &r)
}

// ListSplices lists this node's requests, oldest first.
func (n *Node) ListSplices(ctx context.Context, r *op.ListSplices) ([]op.Splice, error) {
	var answers []*op.Splices
	var err error
	if r.Channel == 0 {
		answers, err = callShards[op.Splices](ctx, n, r)
	} else {
		answers = make([]*op.Splices, 1)
		answers[0], err = callChannel[op.Splices](ctx, n, r.Channel, r)
	}
	if err != nil {
		return nil, err
	}
	var splices []op.Splice
	for _, a := range answers {
		splices = append(splices, a.Splices...)
	}
	slices.SortStableFunc(splices, func(a, b op.Splice) int { return a.Created.Compare(b.Created) })
	return splices, nil
}

// Settle begins settlements for every waiting request.
func (n *Node) Settle(ctx context.Context, request *op.Settle) (*op.Settlements, error) {
	r, arrived := *request, n.arrival(ctx)
	if err := cmp.Or(n.checkCoordinator(), settleFeeRate(&r.FeeRate, false), checkAmount("fee_budget_sat", r.FeeBudget, 0)); err != nil {
		return nil, err
	}
	if err := n.bind(ctx, &r.Key, &r); err != nil {
		return nil, err
	}
	return callKeyed[op.Settlements](ctx, n, arrived, group.Control, &r, nil)
}

// BumpSettlement orders a replacement of a settlement at a higher fee rate.
func (n *Node) BumpSettlement(ctx context.Context, request *op.BumpSettlement) (*op.Settlement, error) {
	r := *request
	if r.ID == 0 {
		return nil, op.BadField("settlement_id", "is required")
	}
	if err := cmp.Or(n.checkCoordinator(), settleFeeRate(&r.FeeRate, true), checkAmount("fee_budget_sat", r.FeeBudget, 0)); err != nil {
		return nil, err
	}
	return call[op.Settlement](ctx, n, group.Control, &r)
}

// ListSettlements lists settlements, oldest first.
func (n *Node) ListSettlements(ctx context.Context, r *op.ListSettlements) (*op.Settlements, error) {
	if err := n.checkCoordinator(); err != nil {
		return nil, err
	}
	return call[op.Settlements](ctx, n, group.Control, r)
}

func (n *Node) checkCoordinator() error {
	if !n.cfg.Coordinator {
		return op.Errorf(op.Unsupported, "only a hub runs settlements, and this node is not one")
	}
	return nil
}

// ChannelSplices returns this node's requests on a channel, and the splices of either end that have locked since a time.
func (n *Node) ChannelSplices(ctx context.Context, channel ln.ShortID, since time.Time) (*op.Splices, error) {
	return callChannel[op.Splices](ctx, n, channel, &op.ListSplices{Channel: channel, ResizedSince: since})
}
