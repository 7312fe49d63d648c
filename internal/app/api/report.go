package api

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) GetReport(ctx context.Context, r *pb.GetReportRequest) (*pb.GetReportResponse, error) {
	p := s.parser()
	span := p.span("from", r.From, "until", r.Until)
	period := &node.ReportPeriod{From: span.From, Until: span.Until, IdleSince: p.time("idle_since", r.IdleSince)}
	if r.IdleSince == nil {
		period.IdleSince = time.Now().Add(-node.DormantAfter)
	}
	if p.err != nil {
		return nil, p.err
	}
	if err := AwaitExportTurn(ctx); err != nil {
		return nil, err
	}
	return ask(ctx, p, s.node.Report, period, reportView)
}

// AwaitExportTurn is for a call or a Route that reads all the books, since that holds every channel's accounts in memory.
func AwaitExportTurn(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	if visitOf(ctx).awaitTurn(waiting, "ExportBooks") != nil {
		return op.Errorf(op.Busy, "a token may have %d exports in progress", maxTurns)
	}
	return nil
}

func reportView(r *node.Report) *pb.GetReportResponse {
	return &pb.GetReportResponse{
		IncomeMsat: int64(r.Income()), ForwardingFeesMsat: int64(r.ForwardingFees), OpeningFeesMsat: int64(r.OpeningFees), CapacitySalesMsat: int64(r.CapacitySales),
		ChainFeesMsat: int64(r.ChainFees()), FundingFeesMsat: int64(r.FundingFees), SpliceFeesMsat: int64(r.SpliceFees),
		SettlementFeesMsat: int64(r.SettlementFees), CloseFeesMsat: int64(r.CloseFees), WithdrawalFeesMsat: int64(r.WithdrawalFees),
		LightningFeesMsat: int64(r.LightningFees), LossesMsat: int64(r.Losses), NetMsat: int64(r.Net()),
		Forwards: r.Forwards, ForwardedMsat: int64(r.Forwarded), Settlements: r.Settlements, Splices: r.Splices, VbytesPerSplice: r.VBytesPerSplice(),
		OpenChannels: r.Open.Channels, LocalMsat: int64(r.Open.Local), DormantChannels: r.Dormant.Channels, DormantMsat: int64(r.Dormant.Local),
	}
}
