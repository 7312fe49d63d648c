package api

import (
	"cmp"
	"context"
	"strconv"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// spliceRequest is what the requests to splice in and out have in common.
type spliceRequest interface {
	GetIdempotencyKey() string
	GetChannel() string
	GetAmountSat() int64
	GetFeeLimitSat() int64
	GetFeeRateSatPerVbyte() float64
	GetAll() bool
	GetMode() pb.SpliceMode
}

var spliceModes = map[pb.SpliceMode]op.SpliceMode{
	pb.SpliceMode_SPLICE_MODE_UNSPECIFIED: op.SpliceAuto,
	pb.SpliceMode_SPLICE_MODE_SETTLEMENT:  op.SpliceAuto,
	pb.SpliceMode_SPLICE_MODE_NOW:         op.SpliceNow,
	pb.SpliceMode_SPLICE_MODE_JOIN:        op.SpliceJoin,
}

func (p *parser) splice(ctx context.Context, r spliceRequest) *op.RequestSplice {
	_, isOut := r.(*pb.SpliceOutRequest)
	all := r.GetAll()
	// A negative amount would turn the splice round.
	if r.GetAmountSat() < 1 && !all {
		p.fail("amount_sat", "must be at least 1")
	}
	mode, ok := spliceModes[r.GetMode()]
	if !ok {
		p.fail("mode", "%d is not a mode", r.GetMode())
	}
	if mode == op.SpliceJoin && r.GetFeeRateSatPerVbyte() != 0 {
		p.fail("fee_rate_sat_per_vbyte", "cannot be given with the mode join, in which the peer chooses the rate")
	}
	return &op.RequestSplice{
		Key: r.GetIdempotencyKey(), Amount: ln.Sat(r.GetAmountSat()), FeeLimit: ln.Sat(r.GetFeeLimitSat()),
		FeeRate: p.feeRate(r.GetFeeRateSatPerVbyte()), Mode: mode, Channel: p.spliced(ctx, r.GetChannel()), All: all && isOut, AllIn: all && !isOut,
	}
}

// spliced is channel for a request that may be the repeat of one which a lost state has carried out.
func (p *parser) spliced(ctx context.Context, value string) ln.ShortID {
	alias := p.channel(ctx, value)
	if p.err != nil {
		p.err = p.node.UnlessForgotten(ctx, p.err)
	}
	return alias
}

func (s *service) SpliceIn(ctx context.Context, r *pb.SpliceInRequest) (*pb.SpliceInResponse, error) {
	p := s.parser()
	p.key(r.IdempotencyKey)
	splice, warning, err := s.requestSplice(ctx, p, p.splice(ctx, r))
	return &pb.SpliceInResponse{Splice: splice, Warning: warning}, err
}

func (s *service) requestSplice(ctx context.Context, p *parser, r *op.RequestSplice) (_ *pb.Splice, warning string, _ error) {
	if p.err == nil && r.FeeRate != 0 && r.Mode == op.SpliceAuto {
		// The request itself gives any refusal.
		if quote, err := s.node.QuoteSplice(ctx, r); err == nil && quote.InSettlement {
			warning = "the feerate does not apply, since the hub sets that of a settlement; to choose it, cancel the splice and use the mode now"
		}
	}
	splice, err := ask(ctx, p, s.node.RequestSplice, r, spliceView)
	return splice, warning, err
}

func (s *service) spliceOut(ctx context.Context, p *parser, r *pb.SpliceOutRequest) *op.RequestSplice {
	request := p.splice(ctx, r)
	request.Amount, request.Description = -request.Amount, r.GetDescription()
	if s.local && r.GetMode() == pb.SpliceMode_SPLICE_MODE_UNSPECIFIED { // An app's user is waiting, and a settlement would save little.
		request.Mode = op.SpliceNow
	}
	if r.GetAddress() != "" {
		request.Script = p.script(r.Address, r.AmountSat)
	}
	return request
}

func (s *service) SpliceOut(ctx context.Context, r *pb.SpliceOutRequest) (*pb.SpliceOutResponse, error) {
	p := s.parser()
	p.key(r.IdempotencyKey)
	splice, warning, err := s.requestSplice(ctx, p, s.spliceOut(ctx, p, r))
	return &pb.SpliceOutResponse{Splice: splice, Warning: warning}, err
}

func (s *service) BuyInbound(ctx context.Context, r *pb.BuyInboundRequest) (*pb.BuyInboundResponse, error) {
	p := s.parser()
	splice, err := ask(ctx, p, s.node.BuyInbound, &node.BuyInbound{
		Key: p.key(r.IdempotencyKey), Channel: p.spliced(ctx, r.Channel), Amount: ln.Sat(r.AmountSat),
		PriceLimit: ln.Sat(r.PriceLimitSat), FeeLimit: ln.Sat(r.FeeLimitSat), Token: r.Token,
	}, spliceView)
	return &pb.BuyInboundResponse{Splice: splice}, err
}

func (s *service) QuoteSplice(ctx context.Context, r *pb.QuoteSpliceRequest) (*pb.QuoteSpliceResponse, error) {
	p := s.parser()
	var request *op.RequestSplice
	switch r := r.Request.(type) {
	case *pb.QuoteSpliceRequest_SpliceIn:
		request = p.splice(ctx, r.SpliceIn)
	case *pb.QuoteSpliceRequest_SpliceOut:
		request = s.spliceOut(ctx, p, r.SpliceOut)
	default:
		p.fail("splice_in", "is required, or else splice_out")
	}
	return ask(ctx, p, s.node.QuoteSplice, request, func(q *op.SpliceQuote) *pb.QuoteSpliceResponse {
		return &pb.QuoteSpliceResponse{
			FeeSat: int64(q.Fee), FeeRateSatPerVbyte: q.FeeRate.SatPerVByte(), LocalChangeSat: int64(q.Delta), InSettlement: q.InSettlement,
		}
	})
}

func (s *service) CancelSplice(ctx context.Context, r *pb.CancelSpliceRequest) (*pb.CancelSpliceResponse, error) {
	p := s.parser()
	splice, err := ask(ctx, p, s.node.CancelSplice, &op.CancelSplice{Channel: p.channel(ctx, r.Channel), Key: r.SpliceKey}, spliceView)
	return &pb.CancelSpliceResponse{Splice: splice}, err
}

func (s *service) BumpSplice(ctx context.Context, r *pb.BumpSpliceRequest) (*pb.BumpSpliceResponse, error) {
	p := s.parser()
	request := &op.BumpSplice{FeeRate: p.feeRate(r.FeeRateSatPerVbyte), FeeLimit: ln.Sat(r.FeeLimitSat), Channel: p.channel(ctx, r.Channel)}
	channel, err := ask(ctx, p, s.node.BumpSplice, request, channelView)
	return &pb.BumpSpliceResponse{Channel: channel}, err
}

func (s *service) ListSplices(ctx context.Context, r *pb.ListSplicesRequest) (*pb.ListSplicesResponse, error) {
	p := s.parser()
	channel := p.optionalChannel(ctx, r.Channel)
	splices, next, err := onePage(ctx, p, r, func(ctx context.Context, page node.Page) (*node.Listing[op.Splice], error) {
		return s.node.Splices(ctx, channel, page)
	}, spliceView)
	return &pb.ListSplicesResponse{Splices: splices, NextPageToken: next}, err
}

func (s *service) RunSettlement(ctx context.Context, r *pb.RunSettlementRequest) (*pb.RunSettlementResponse, error) {
	p := s.parser()
	request := &op.Settle{Key: r.IdempotencyKey, FeeBudget: ln.Sat(r.FeeBudgetSat), FeeRate: p.feeRate(r.FeeRateSatPerVbyte)}
	return ask(ctx, p, s.node.Settle, request, func(all *op.Settlements) *pb.RunSettlementResponse {
		return &pb.RunSettlementResponse{Settlements: each(all.Settlements, settlementView), Waiting: int32(all.Waiting)}
	})
}

func (s *service) BumpSettlement(ctx context.Context, r *pb.BumpSettlementRequest) (*pb.BumpSettlementResponse, error) {
	p := s.parser()
	request := &op.BumpSettlement{ID: r.SettlementId, FeeBudget: ln.Sat(r.FeeBudgetSat), FeeRate: p.feeRate(r.FeeRateSatPerVbyte)}
	if r.Child {
		request.Method = op.BumpChild
	}
	settlement, err := ask(ctx, p, s.node.BumpSettlement, request, settlementView)
	return &pb.BumpSettlementResponse{Settlement: settlement}, err
}

func (s *service) ListSettlements(ctx context.Context, r *pb.ListSettlementsRequest) (*pb.ListSettlementsResponse, error) {
	p := s.parser()
	after, err := strconv.ParseUint(cmp.Or(r.PageToken, "0"), 10, 64)
	if err != nil {
		p.fail("page_token", "is not one that this node gave")
	}
	request := &op.ListSettlements{OpenOnly: r.OpenOnly, After: after, Limit: p.pageSize(r.PageSize)}
	return ask(ctx, p, s.node.ListSettlements, request, func(page *op.Settlements) *pb.ListSettlementsResponse {
		response := &pb.ListSettlementsResponse{Settlements: each(page.Settlements, settlementSummary), Waiting: int32(page.Waiting)}
		response.NextSettlementAt = timestamp(page.Next)
		if page.More {
			response.NextPageToken = strconv.FormatUint(page.Settlements[len(page.Settlements)-1].ID, 10)
		}
		return response
	})
}

func (s *service) GetSettlement(ctx context.Context, r *pb.GetSettlementRequest) (*pb.GetSettlementResponse, error) {
	if r.SettlementId == 0 {
		return nil, op.BadField("settlement_id", "is required")
	}
	found, err := s.node.ListSettlements(ctx, &op.ListSettlements{ID: r.SettlementId})
	if err != nil {
		return nil, err
	}
	if len(found.Settlements) == 0 {
		message := "there is no settlement " + strconv.FormatUint(r.SettlementId, 10)
		recovery, err := s.node.Recovery(ctx)
		if err != nil {
			return nil, err
		} else if recovery.Halted {
			return nil, op.Errorf(op.OutcomeUnknown, "%s in the stale backup that the hub runs on", message)
		}
		return nil, &op.Error{Code: op.NotFound, Field: "settlement_id", Message: message}
	}
	return &pb.GetSettlementResponse{Settlement: settlementView(&found.Settlements[0])}, nil
}

func (s *service) ListSpliceRequests(ctx context.Context, r *pb.ListSpliceRequestsRequest) (*pb.ListSpliceRequestsResponse, error) {
	channels, next, err := s.channelPage(ctx, s.parser(), &op.ListChannels{Requesting: true}, r.PageSize, r.PageToken)
	return &pb.ListSpliceRequestsResponse{Requests: each(channels, spliceRequestView), NextPageToken: next}, err
}
