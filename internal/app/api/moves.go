package api

import (
	"context"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/move"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) SplitShard(ctx context.Context, r *pb.SplitShardRequest) (*pb.SplitShardResponse, error) {
	p := s.parser()
	request := &node.Split{Key: p.key(r.IdempotencyKey)}
	if r.Shard != nil {
		request.Shard = new(int(*r.Shard))
	}
	if r.NodeId != "" {
		request.Peer = p.nodeID("node_id", r.NodeId)
	}
	return ask(ctx, p, s.node.Split, request, func(m *move.Status) *pb.SplitShardResponse { return &pb.SplitShardResponse{Move: moveView(m)} })
}

func (s *service) MergeShards(ctx context.Context, r *pb.MergeShardsRequest) (*pb.MergeShardsResponse, error) {
	p := s.parser()
	if r.Shard == nil {
		p.fail("shard", "is required")
	} else if r.Into == nil {
		p.fail("into", "is required")
	}
	request := &node.Merge{Key: p.key(r.IdempotencyKey), Shard: int(r.GetShard()), Into: int(r.GetInto())}
	return ask(ctx, p, s.node.Merge, request, func(m *move.Status) *pb.MergeShardsResponse { return &pb.MergeShardsResponse{Move: moveView(m)} })
}

func (s *service) ListMoves(ctx context.Context, _ *pb.ListMovesRequest) (*pb.ListMovesResponse, error) {
	moves, err := s.node.Moves(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.ListMovesResponse{Moves: each(moves, moveView)}, nil
}

func (s *service) CancelMove(ctx context.Context, r *pb.CancelMoveRequest) (*pb.CancelMoveResponse, error) {
	view := func(m *move.Status) *pb.CancelMoveResponse { return &pb.CancelMoveResponse{Move: moveView(m)} }
	return ask(ctx, s.parser(), s.node.CancelMove, &move.Cancel{ID: r.Id}, view)
}

func moveView(m *move.Status) *pb.Move {
	return &pb.Move{
		Id: m.ID, Slots: m.Slots.String(), FromShard: int32(m.From - group.Shard(0)), ToShard: int32(m.To - group.Shard(0)), Phase: m.Phase.String(),
		Why: text(m.Why), CancelReason: text(m.Reason), CopiedBytes: m.Bytes, BeganAt: timestamp(m.Began), EndedAt: timestamp(m.Ended),
	}
}
