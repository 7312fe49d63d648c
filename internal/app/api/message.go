package api

import (
	"context"
	"strings"

	"harborlane.example/spliced/internal/bolt/signmessage"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) SignMessage(_ context.Context, r *pb.SignMessageRequest) (*pb.SignMessageResponse, error) {
	signature, err := s.node.SignMessage(r.Message)
	return &pb.SignMessageResponse{Signature: signature, NodeId: s.node.ID().String()}, err
}

func (s *service) VerifyMessage(_ context.Context, r *pb.VerifyMessageRequest) (*pb.VerifyMessageResponse, error) {
	p := s.parser()
	if r.Message == "" {
		p.fail("message", "is required")
	}
	valid, err := signmessage.Verify(p.nodeID("node_id", r.NodeId), r.Message, strings.TrimSpace(r.Signature))
	if err != nil {
		p.fail("signature", "%v", err)
	}
	return &pb.VerifyMessageResponse{Valid: valid}, p.err
}
