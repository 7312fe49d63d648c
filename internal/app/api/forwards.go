package api

import (
	"context"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) ListForwards(ctx context.Context, r *pb.ListForwardsRequest) (*pb.ListForwardsResponse, error) {
	p := s.parser()
	span, wanted := p.span("ended_from", r.EndedFrom, "ended_until", r.EndedUntil), p.statusName(r.Status)
	search := &node.ForwardSearch{Query: forwards.Query{
		From: forwards.StampOf(span.From), OnlySettled: wanted == "settled", OnlyFailed: wanted == "failed", Limit: p.pageSize(r.PageSize),
	}}
	if r.EndedUntil != nil {
		search.Until = max(1, forwards.StampOf(span.Until))
	}
	// A filter of zeros would be taken for none.
	if r.PaymentHash != "" {
		search.Hash = p.hash(r.PaymentHash)
		if search.Hash == (ln.Hash{}) {
			p.fail("payment_hash", "is all zeros")
		}
	}
	if r.NodeId != "" {
		search.Peer = p.nodeID("node_id", r.NodeId)
		if search.Peer == (ln.NodeID{}) {
			p.fail("node_id", "is all zeros")
		}
	}
	if r.Channel != "" {
		search.Channels = []ln.ShortID{p.channel(ctx, r.Channel)}
	}
	if r.PageToken != "" {
		search.Before = new(forwards.Position)
		if codec.Unmarshal(p.token("page_token", r.PageToken), search.Before) != nil {
			p.fail("page_token", "is not one that this node gave")
		}
	}
	return ask(ctx, p, s.node.Forwards, search, forwardsView)
}

func forwardsView(page *node.ForwardPage) *pb.ListForwardsResponse {
	view := &pb.ListForwardsResponse{
		Forwards:           each(page.Entries, func(e *forwards.Entry) *pb.Forward { return forwardView(e, page.Peers) }),
		UnansweredMachines: each(page.Unanswered, func(machine *int) int32 { return int32(*machine) }),
		InFlight:           each(page.InFlight.HTLCs, htlcView), InFlightIncomplete: page.InFlight.Incomplete,
		KeptFrom: timestamp(page.KeptFrom),
		Gaps: each(page.Gaps, func(gap *forwards.Span) *pb.HistoryGap {
			return &pb.HistoryGap{From: timestamp(gap.After.Time()), Until: timestamp(gap.Through.Time())}
		}),
	}
	if page.Next != nil {
		view.NextPageToken = tokenText.EncodeToString(codec.Marshal(page.Next))
	}
	return view
}

func forwardView(e *forwards.Entry, peers map[ln.ShortID]ln.NodeID) *pb.Forward {
	view := &pb.Forward{
		PaymentHash: e.Hash.String(), EndedAt: timestamp(e.At.Time()), Status: pb.ForwardStatus_FORWARD_STATUS_SETTLED,
		IncomingChannel: e.In.String(), OutgoingChannel: ifKnown(e.Out), IncomingNodeId: ifKnown(peers[e.In]), OutgoingNodeId: ifKnown(peers[e.Out]),
		AmountMsat: int64(e.Amount), FeeMsat: int64(e.Fee), Cause: string(e.Cause), Detail: text(e.Detail), Trampoline: e.Trampoline,
	}
	if e.Failed() {
		view.Status = pb.ForwardStatus_FORWARD_STATUS_FAILED
	}
	return view
}

func htlcView(h *op.HTLC) *pb.Htlc {
	return &pb.Htlc{
		PaymentHash: h.Hash.String(), Status: status[pb.HtlcStatus](h.Status), Incoming: h.Incoming, Channel: ifKnown(h.Channel), NodeId: ifKnown(h.Peer),
		Online: h.Online, AmountMsat: int64(h.Amount), ExpiryHeight: int32(h.Expiry), Since: timestamp(h.Since), Older: h.Older,
	}
}

func activityView(a *op.Activity) *pb.ChannelActivity {
	if a.Since == 0 {
		return nil
	}
	volume := func(v op.Volume) *pb.ForwardVolume {
		return &pb.ForwardVolume{Count: v.Count, AmountMsat: int64(v.Amount), FeesMsat: int64(v.Fees)}
	}
	return &pb.ChannelActivity{
		Since: timestamp(a.Since.Time()), OpenedHeight: a.OpenedHeight, LastSeenAt: timestamp(a.LastSeen.Time()), LastUsedAt: timestamp(a.LastUsed.Time()),
		Incoming: volume(a.In), Outgoing: volume(a.Out),
	}
}

// CheckForwardsRight is for a Route that would show forwards. It takes the context of the route's request.
func CheckForwardsRight(ctx context.Context, n *node.Node) error {
	return visitOf(ctx).checkRight(ctx, n, listForwards)
}
