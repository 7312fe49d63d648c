package api

import (
	"context"
	"fmt"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/replica"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) GetInfo(context.Context, *pb.GetInfoRequest) (*pb.GetInfoResponse, error) {
	info := s.node.Info()
	return &pb.GetInfoResponse{
		NodeId: info.ID.String(), Network: info.Network, BlockHeight: info.Height,
		FeeRateSatPerVbyte: info.FeeRate.SatPerVByte(), Hub: info.Coordinator, Shards: int32(info.Shards),
		Addresses: info.PeerAddrs, Policy: policyView(info.Policy),
	}, nil
}

func (s *service) GetCluster(context.Context, *pb.GetClusterRequest) (*pb.GetClusterResponse, error) {
	cluster := s.node.Cluster()
	response := &pb.GetClusterResponse{Machine: int32(cluster.Self), Groups: each(cluster.Groups, groupView)}
	for i, m := range cluster.Machines {
		response.Machines = append(response.Machines,
			&pb.Machine{Index: int32(i), Address: m.PeerAddr, Reachable: m.Reachable, Leads: int32(m.Leads)})
	}
	return response, nil
}

func (s *service) OverrideRestart(_ context.Context, r *pb.OverrideRestartRequest) (*pb.OverrideRestartResponse, error) {
	if !r.ThisDiskIsCurrent {
		return nil, op.BadField("this_disk_is_current", "must be set: going on from an old disk forfeits channels")
	}
	return &pb.OverrideRestartResponse{Groups: int32(s.node.OverrideRestart())}, nil
}

func groupView(g *replica.GroupStatus) *pb.Group {
	view := &pb.Group{Name: "control", Role: fmt.Sprint(g.Role), Term: g.Term, AppliedIndex: g.Applied, Waiting: text(g.Reason)}
	if g.ID.Index != group.Control {
		view.Name = fmt.Sprintf("shard %d", g.ID.Index-group.Shard(0))
	}
	if g.Leader >= 0 {
		view.Leader = new(int32(g.Leader))
	}
	return view
}

func (s *service) GetBalance(ctx context.Context, _ *pb.GetBalanceRequest) (*pb.GetBalanceResponse, error) {
	b, err := s.node.Balance(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.GetBalanceResponse{
		Wallet: walletView(&b.Wallet),
		Channels: &pb.ChannelBalance{
			LocalMsat: int64(b.Local), SpendableMsat: int64(b.Spendable), ReceivableMsat: int64(b.Receivable),
			InFlightMsat: int64(b.InFlight), PendingInSat: int64(b.PendingIn), PendingOutSat: int64(b.PendingOut),
			OpeningMsat: int64(b.Opening), ClosingMsat: int64(b.Closing),
		},
	}, nil
}
