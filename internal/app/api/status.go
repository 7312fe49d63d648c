package api

import (
	"context"

	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) GetInfo(ctx context.Context, _ *pb.GetInfoRequest) (*pb.GetInfoResponse, error) {
	info := s.node.Info()
	return &pb.GetInfoResponse{
		NodeId: info.ID.String(), Network: info.Network, BlockHeight: info.Height,
		FeeRateSatPerVbyte: info.FeeRate.SatPerVByte(), Hub: info.Coordinator, Shards: int32(info.Shards),
		Addresses: info.PeerAddrs, Policy: policyView(info.Policy), Blind: info.ChainUnsynced, History: s.historyID(ctx),
	}, nil
}

func (s *service) GetBalance(ctx context.Context, _ *pb.GetBalanceRequest) (*pb.GetBalanceResponse, error) {
	b, err := s.node.Balance(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.GetBalanceResponse{
		Wallet: walletView(&b.Wallet, s.node.Incoming(ctx, &b.Wallet)), Incomplete: b.Incomplete(), Stale: text(b.Stale), TotalMsat: int64(b.Total()),
		Channels: &pb.ChannelBalance{
			LocalMsat: int64(b.Local), SpendableMsat: int64(b.LargestSpendable), ReceivableMsat: int64(b.LargestReceivable),
			InFlightMsat: int64(b.InFlight), PendingInSat: int64(b.PendingIn), PendingOutSat: int64(b.PendingOut),
			QueuedInSat: int64(b.QueuedIn), QueuedOutSat: int64(b.QueuedOut),
			OpeningMsat: int64(b.Opening), ClosingMsat: int64(b.Closing), UnconfirmedMsat: int64(b.Unconfirmed),
			ReserveMsat: int64(b.Reserve), ReceivableInPartsMsat: int64(max(b.LargestReceivable, op.ReachableInParts(b.Receivable))),
		},
	}, nil
}
