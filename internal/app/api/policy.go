package api

import (
	"context"
	"math"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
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

func (s *service) ReloadPrices(ctx context.Context, _ *pb.ReloadPricesRequest) (*pb.ReloadPricesResponse, error) {
	prices, err := s.node.ReloadPrices(ctx)
	if err != nil {
		return nil, err
	}
	view := func(p op.Price) *pb.Price { return &pb.Price{BaseMsat: int64(p.Base), Ppm: p.PPM} }
	return &pb.ReloadPricesResponse{Forwarding: view(prices.Forwarding), Trampoline: view(prices.Trampoline), Liquidity: view(prices.Liquidity)}, nil
}
