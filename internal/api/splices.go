package api

import (
	"context"
	"strconv"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// spliceRequest is what the requests to splice in and out have in common.
type spliceRequest interface {
	GetIdempotencyKey() string
	GetChannel() string
	GetAmountSat() int64
	GetFeeLimitSat() int64
	GetFeeRateSatPerVbyte() float64
	GetMode() pb.SpliceMode
}

var spliceModes = map[pb.SpliceMode]op.SpliceMode{
	pb.SpliceMode_SPLICE_MODE_UNSPECIFIED: op.SpliceAuto,
	pb.SpliceMode_SPLICE_MODE_NOW:         op.SpliceNow,
	pb.SpliceMode_SPLICE_MODE_JOIN:        op.SpliceJoin,
}

func (p *parser) splice(ctx context.Context, r spliceRequest) *op.RequestSplice {
	// A negative amount would turn the splice round.
	if r.GetAmountSat() < 1 {
		p.fail("amount_sat", "must be at least 1")
	}
	mode, ok := spliceModes[r.GetMode()]
	if !ok {
		p.fail("mode", "%d is not a mode", r.GetMode())
	}
	return &op.RequestSplice{
		Key: r.GetIdempotencyKey(), Amount: ln.Sat(r.GetAmountSat()), FeeLimit: ln.Sat(r.GetFeeLimitSat()),
		FeeRate: p.feeRate(r.GetFeeRateSatPerVbyte()), Mode: mode, Channel: p.channel(ctx, r.GetChannel()),
	}
}

func (s *service) SpliceIn(ctx context.Context, r *pb.SpliceInRequest) (*pb.SpliceInResponse, error) {
	p := s.parser()
	splice, err := ask(ctx, p, s.node.RequestSplice, p.splice(ctx, r), spliceView)
	return &pb.SpliceInResponse{Splice: splice}, err
}

func (s *service) SpliceOut(ctx context.Context, r *pb.SpliceOutRequest) (*pb.SpliceOutResponse, error) {
	p := s.parser()
	request := p.splice(ctx, r)
	request.Amount = -request.Amount
	if r.Address != "" {
		request.Script = p.script(r.Address)
	}
	splice, err := ask(ctx, p, s.node.RequestSplice, request, spliceView)
	return &pb.SpliceOutResponse{Splice: splice}, err
}

func (s *service) CancelSplice(ctx context.Context, r *pb.CancelSpliceRequest) (*pb.CancelSpliceResponse, error) {
	p := s.parser()
	splice, err := ask(ctx, p, s.node.CancelSplice, &op.CancelSplice{Channel: p.channel(ctx, r.Channel)}, spliceView)
	return &pb.CancelSpliceResponse{Splice: splice}, err
}

func (s *service) BumpSplice(ctx context.Context, r *pb.BumpSpliceRequest) (*pb.BumpSpliceResponse, error) {
	p := s.parser()
	request := &op.BumpSplice{FeeRate: p.feeRate(r.FeeRateSatPerVbyte), Channel: p.channel(ctx, r.Channel)}
	channel, err := ask(ctx, p, s.node.BumpSplice, request, channelView)
	return &pb.BumpSpliceResponse{Channel: channel}, err
}

func (s *service) ListSplices(ctx context.Context, r *pb.ListSplicesRequest) (*pb.ListSplicesResponse, error) {
	p := s.parser()
	request := &op.ListSplices{Channel: p.optionalChannel(ctx, r.Channel)}
	if p.err != nil {
		return nil, p.err
	}
	splices, err := s.node.ListSplices(ctx, request)
	return &pb.ListSplicesResponse{Splices: each(splices, spliceView)}, err
}

func (s *service) RunSettlement(ctx context.Context, r *pb.RunSettlementRequest) (*pb.RunSettlementResponse, error) {
	p := s.parser()
	request := &op.Settle{Key: r.IdempotencyKey, FeeRate: p.feeRate(r.FeeRateSatPerVbyte)}
	return ask(ctx, p, s.node.Settle, request, func(all *op.Settlements) *pb.RunSettlementResponse {
		return &pb.RunSettlementResponse{Settlements: each(all.Settlements, settlementView), Waiting: int32(all.Waiting)}
	})
}

func (s *service) BumpSettlement(ctx context.Context, r *pb.BumpSettlementRequest) (*pb.BumpSettlementResponse, error) {
	p := s.parser()
	request := &op.BumpSettlement{ID: r.SettlementId, FeeRate: p.feeRate(r.FeeRateSatPerVbyte)}
	if r.Child {
		request.Method = op.BumpChild
	}
	settlement, err := ask(ctx, p, s.node.BumpSettlement, request, settlementView)
	return &pb.BumpSettlementResponse{Settlement: settlement}, err
}

func (s *service) ListSettlements(ctx context.Context, r *pb.ListSettlementsRequest) (*pb.ListSettlementsResponse, error) {
	all, err := s.node.ListSettlements(ctx, &op.ListSettlements{OpenOnly: r.OpenOnly})
	if err != nil {
		return nil, err
	}
	return &pb.ListSettlementsResponse{Settlements: each(all.Settlements, settlementSummary), Waiting: int32(all.Waiting)}, nil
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
		return nil, &op.Error{Code: op.NotFound, Field: "settlement_id", Message: message}
	}
	return &pb.GetSettlementResponse{Settlement: settlementView(&found.Settlements[0])}, nil
}
