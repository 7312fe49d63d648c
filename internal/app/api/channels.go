package api

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) ConnectPeer(ctx context.Context, r *pb.ConnectPeerRequest) (*pb.ConnectPeerResponse, error) {
	p := s.parser()
	addrs := each(r.Addresses, func(addr *string) string { return strings.TrimSpace(*addr) })
	request := &op.Connect{Peer: p.nodeID("node_id", r.NodeId), Addrs: addrs, Wait: r.Wait, Scoped: visitOf(ctx).grant.scope != config.Admin}
	if p.err != nil {
		return nil, p.err
	}
	return &pb.ConnectPeerResponse{}, s.node.Connect(ctx, request)
}

func (s *service) DisconnectPeer(ctx context.Context, r *pb.DisconnectPeerRequest) (*pb.DisconnectPeerResponse, error) {
	p := s.parser()
	request := &op.Disconnect{Peer: p.nodeID("node_id", r.NodeId)}
	if p.err != nil {
		return nil, p.err
	}
	return &pb.DisconnectPeerResponse{}, s.node.Disconnect(ctx, request)
}

func (s *service) SetForeground(ctx context.Context, r *pb.SetForegroundRequest) (*pb.SetForegroundResponse, error) {
	return &pb.SetForegroundResponse{}, s.node.SetForeground(ctx, &op.SetForeground{Foreground: r.Foreground})
}

func (s *service) ListPeers(ctx context.Context, r *pb.ListPeersRequest) (*pb.ListPeersResponse, error) {
	peers, next, err := onePage(ctx, s.parser(), r, s.node.Peers, peerView)
	return &pb.ListPeersResponse{Peers: peers, NextPageToken: next}, err
}

func (s *service) OpenChannels(ctx context.Context, r *pb.OpenChannelsRequest) (*pb.OpenChannelsResponse, error) {
	open := s.node.Open
	if owner := cmp.Or(r.KeyOwner, string(visitOf(ctx).grant.scope)); owner != string(config.Admin) && keyOwnerView(r.IdempotencyKey) == "" {
		open = s.node.OpenScoped
	}
	p := s.parser()
	request := &op.Open{Key: p.key(r.IdempotencyKey), FeeRate: p.feeRate(r.FeeRateSatPerVbyte), FeeLimit: ln.Sat(r.FeeLimitSat), All: r.All}
	for i, c := range r.Channels {
		request.Channels = append(request.Channels, op.NewChannel{
			Peer:     p.nodeID(fmt.Sprintf("channels[%d].node_id", i), c.NodeId),
			Capacity: ln.Sat(c.CapacitySat), Push: ln.Msat(c.PushMsat),
		})
	}
	return ask(ctx, p, open, request, func(o *op.Opened) *pb.OpenChannelsResponse {
		return &pb.OpenChannelsResponse{
			Txid: o.TxID.String(), FeeSat: int64(o.Fee), Channels: each(o.Channels, (*ln.ShortID).String), Warning: s.warning(ctx, o.TxID),
			CapacitySat: cmp.Or(int64(o.Capacity), capacityOf(r)),
		}
	})
}

func (s *service) ListChannels(ctx context.Context, r *pb.ListChannelsRequest) (*pb.ListChannelsResponse, error) {
	p := s.parser()
	request := &op.ListChannels{MinLocal: ln.Msat(r.MinLocalMsat)}
	if r.MinLocalMsat < 0 {
		p.fail("min_local_msat", "must not be negative")
	}
	if r.IdleSince != nil {
		request.IdleSince = max(1, op.Unix(p.time("idle_since", r.IdleSince)))
	}
	if r.NodeId != "" {
		request.Peer = p.nodeID("node_id", r.NodeId)
	}
	channels, next, err := s.channelPage(ctx, p, request, r.PageSize, r.PageToken)
	return &pb.ListChannelsResponse{Channels: each(channels, channelView), NextPageToken: next}, err
}

func (s *service) channelPage(ctx context.Context, p *parser, r *op.ListChannels, pageSize int32, token string) (_ []op.Channel, next string, _ error) {
	size := p.pageSize(pageSize)
	// One more than the page shows whether another follows.
	r.Limit = size + 1
	if token != "" {
		r.After = p.alias("page_token", token)
	}
	if p.err != nil {
		return nil, "", p.err
	}
	channels, err := s.node.ListChannels(ctx, r)
	if len(channels) > size {
		return channels[:size], channels[size-1].Alias.String(), err
	}
	return channels, "", err
}

func (s *service) GetChannel(ctx context.Context, r *pb.GetChannelRequest) (*pb.GetChannelResponse, error) {
	p := s.parser()
	alias := p.channel(ctx, r.Channel)
	if p.err != nil {
		return nil, p.err
	}
	channel, err := s.node.Channel(ctx, alias)
	if err != nil {
		return nil, err
	}
	return &pb.GetChannelResponse{Channel: channelView(channel)}, nil
}

func (s *service) CloseChannel(ctx context.Context, r *pb.CloseChannelRequest) (*pb.CloseChannelResponse, error) {
	p := s.parser()
	request := &op.Close{Channel: p.channel(ctx, r.Channel), Force: r.Force, AcceptRisk: r.AcceptRisk}
	if r.Address != "" {
		request.Script = p.script(r.Address, 0)
	}
	channel, err := ask(ctx, p, s.node.CloseChannel, request, channelView)
	return &pb.CloseChannelResponse{Channel: channel}, err
}
