package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/graph"
	"harborlane.example/spliced/internal/network/route"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// maxRouteDelta is the furthest expiry that other implementations forward.
const maxRouteDelta = 2016

func (s *service) GetGraph(context.Context, *pb.GetGraphRequest) (*pb.GetGraphResponse, error) {
	g, err := s.node.Graph()
	if err != nil {
		return nil, err
	}
	status := g.Status()
	return &pb.GetGraphResponse{
		Synced: status.Synced, Channels: int32(status.Channels), Nodes: int32(status.Nodes), WaitingMessages: int32(status.Waiting),
		MutedNodeIds: each(status.Muted, (*ln.NodeID).String),
	}, nil
}

func (s *service) ListGraphChannels(_ context.Context, r *pb.ListGraphChannelsRequest) (*pb.ListGraphChannelsResponse, error) {
	p := s.parser()
	var of *ln.NodeID
	if r.NodeId != "" {
		of = new(p.nodeID("node_id", r.NodeId))
	}
	size, token := p.pageSize(r.PageSize), p.token("page_token", r.PageToken)
	from, ok := ln.ParseShortID(string(token))
	if !ok && len(token) > 0 {
		p.fail("page_token", "is not one that this node gave")
	}
	if p.err != nil {
		return nil, p.err
	}
	g, err := s.node.Graph()
	if err != nil {
		return nil, err
	}
	channels, next := g.Channels(from, of, size+1), ""
	if len(channels) > size {
		channels, next = channels[:size], tokenText.EncodeToString([]byte(channels[size].ID.String()))
	}
	return &pb.ListGraphChannelsResponse{Channels: each(channels, graphChannelView), NextPageToken: next}, nil
}

func graphChannelView(c *graph.Channel) *pb.GraphChannel {
	view := &pb.GraphChannel{ShortChannelId: c.ID.String(), FundingOutpoint: c.Funding.String(), CapacitySat: int64(c.Capacity), SpentHeight: c.SpentAt}
	for i, u := range c.Updates {
		end := &pb.GraphChannelEnd{NodeId: c.Nodes[i].String()}
		if u != nil {
			end.Policy, end.MinHtlcMsat, end.MaxHtlcMsat = policyView(u.Policy), int64(u.HTLCMinimum), u.HTLCMaximum
			end.Disabled, end.UpdatedAt = u.Disabled(), timestamp(time.Unix(int64(u.Timestamp), 0))
		}
		view.Ends = append(view.Ends, end)
	}
	return view
}

func (s *service) GetGraphNode(_ context.Context, r *pb.GetGraphNodeRequest) (*pb.GetGraphNodeResponse, error) {
	p := s.parser()
	id := p.nodeID("node_id", r.NodeId)
	if p.err != nil {
		return nil, p.err
	}
	g, err := s.node.Graph()
	if err != nil {
		return nil, err
	}
	found, known := g.Node(id)
	if !known {
		return nil, op.Errorf(op.NotFound, "node %v has no public channel that this machine knows of", id)
	}
	view := &pb.GetGraphNodeResponse{Channels: int32(found.Channels)}
	if a := found.Announcement; a != nil {
		view.Alias, view.Addresses, view.Features = text(a.Alias.String()), a.Addresses.Strings(), hex.EncodeToString(a.Features)
		view.UpdatedAt = timestamp(time.Unix(int64(a.Timestamp), 0))
	}
	return view, nil
}

func (s *service) GetRoute(ctx context.Context, r *pb.GetRouteRequest) (*pb.GetRouteResponse, error) {
	p := s.parser()
	query := &route.Query{
		Payee: p.nodeID("node_id", r.NodeId), Hints: p.hints(r.Hints), Amount: ln.Msat(r.AmountMsat),
		FeeLimit: ln.Msat(*cmp.Or(r.FeeLimitMsat, &r.AmountMsat)), MaxDelta: maxRouteDelta, MaxParts: int(cmp.Or(r.MaxParts, route.MaxParts)),
	}
	if query.MaxParts < 1 || query.MaxParts > route.MaxParts {
		p.fail("max_parts", "must be from 1 to %d", route.MaxParts)
	}
	if p.err != nil {
		return nil, p.err
	}
	paths, err := s.node.FindRoute(ctx, query)
	if err != nil {
		return nil, err
	}
	answer := &pb.GetRouteResponse{Paths: each(paths, routePathView)}
	for _, path := range answer.Paths {
		answer.FeeMsat += path.FeeMsat
	}
	return answer, nil
}

func routePathView(p *route.Path) *pb.RoutePath {
	hops := each(p.Hops, func(h *ln.Hop) *pb.RouteHop {
		return &pb.RouteHop{NodeId: h.Node.String(), ShortChannelId: h.Channel.String(), Policy: policyView(h.Policy)}
	})
	return &pb.RoutePath{AmountMsat: int64(p.Amount), FeeMsat: int64(p.Fee()), ExpiryDeltaBlocks: p.Delta(), Hops: hops}
}
