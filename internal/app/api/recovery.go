package api

import (
	"context"

	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) GetRecovery(ctx context.Context, _ *pb.GetRecoveryRequest) (*pb.GetRecoveryResponse, error) {
	r, err := s.node.Recovery(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.GetRecoveryResponse{Recovery: recoveryView(r)}, nil
}

func (s *service) Recover(ctx context.Context, _ *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	r, err := s.node.Recover(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.RecoverResponse{Recovery: recoveryView(r)}, nil
}

func recoveryView(r *op.Recovery) *pb.Recovery {
	return &pb.Recovery{Needed: r.Halted, StaleChannels: int32(r.Channels), StaleBalanceSat: int64(r.Balance)}
}
