package api

import (
	"context"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) SetReceiving(ctx context.Context, r *pb.SetReceivingRequest) (*pb.SetReceivingResponse, error) {
	p := s.parser()
	request := &node.SetReceiving{}
	if given := r.Policy; given != nil {
		request.TrustUnconfirmed = given.TrustUnconfirmed
		request.Policy = &op.Receiving{
			Hub: p.hub(given.NodeId), Token: given.Token, MinAmount: ln.Msat(given.MinAmountMsat), MaxAmount: ln.Msat(given.MaxAmountMsat),
			FeeLimit: ln.Msat(given.FeeLimitMsat), FeeLimitPPM: given.FeeLimitPpm,
		}
	}
	return ask(ctx, p, s.node.SetReceiving, request, func(set *node.ReceivingSet) *pb.SetReceivingResponse {
		return &pb.SetReceivingResponse{Policy: receivingView(set.Policy), Warning: set.Warning}
	})
}

func (s *service) GetReceiving(ctx context.Context, _ *pb.GetReceivingRequest) (*pb.GetReceivingResponse, error) {
	return ask(ctx, s.parser(), s.node.GetReceiving, &op.GetReceiving{}, func(policy *op.Receiving) *pb.GetReceivingResponse {
		return &pb.GetReceivingResponse{Policy: receivingView(policy)}
	})
}

// receivingView leaves out the hub's token, since a read-only caller may see the rest.
func receivingView(r *op.Receiving) *pb.ReceivingPolicy {
	if r.Hub == (ln.NodeID{}) {
		return nil
	}
	return &pb.ReceivingPolicy{
		NodeId: r.Hub.String(), MinAmountMsat: int64(r.MinAmount), MaxAmountMsat: int64(r.MaxAmount),
		FeeLimitMsat: int64(r.FeeLimit), FeeLimitPpm: r.FeeLimitPPM, TrustUnconfirmed: r.FeeLimit != 0,
	}
}

func (s *service) RequestInvoice(ctx context.Context, r *pb.RequestInvoiceRequest) (*pb.RequestInvoiceResponse, error) {
	p := s.parser()
	request := &op.RequestInvoice{Peer: p.nodeID("node_id", r.NodeId), Amount: ln.Msat(r.AmountMsat)}
	p.hex("description_hash", r.DescriptionHash, request.DescriptionHash[:])
	return ask(ctx, p, s.node.RequestInvoice, request, func(i *op.RequestedInvoice) *pb.RequestInvoiceResponse {
		return &pb.RequestInvoiceResponse{Invoice: i.Text}
	})
}
