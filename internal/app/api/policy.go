package api

import (
	"context"
	"math"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) SetChannelPolicy(ctx context.Context, r *pb.SetChannelPolicyRequest) (*pb.SetChannelPolicyResponse, error) {
	p := s.parser()
	request := &op.SetPolicy{Channel: p.channel(ctx, r.Channel), BaseFee: (*ln.Msat)(r.BaseFeeMsat), FeePPM: r.FeePpm, Reset: r.UseDefault}
	if r.ExpiryDeltaBlocks != nil {
		request.ExpiryDelta = new(uint16(min(*r.ExpiryDeltaBlocks, math.MaxUint16)))
	}
	channel, err := ask(ctx, p, s.node.SetPolicy, request, channelView)
	return &pb.SetChannelPolicyResponse{Channel: channel}, err
}

func routingView(r *op.Routing) *pb.ChannelRouting {
	if r == nil {
		return nil
	}
	view := &pb.ChannelRouting{Public: r.Public, Disabled: r.Disabled, Policy: policyView(r.Policy), PolicyChangesAt: timestamp(r.ChangeAt)}
	if r.Announced != 0 {
		view.ShortChannelId = r.Announced.String()
	}
	if r.Chosen != nil {
		view.ChosenPolicy = policyView(*r.Chosen)
	}
	return view
}

func announcedView(a *op.ChannelAnnounced) *pb.Announced {
	return &pb.Announced{
		Channel: a.Channel.String(), NodeId: a.Peer.String(), ShortChannelId: a.ShortID.String(), Policy: policyView(a.Policy), Disabled: a.Disabled,
	}
}
