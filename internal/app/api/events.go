package api

import (
	"context"

	"connectrpc.com/connect"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) SubscribeEvents(ctx context.Context, r *pb.SubscribeEventsRequest, stream *connect.ServerStream[pb.SubscribeEventsResponse]) error {
	p := s.parser()
	watch := node.Watch{Cursor: p.token("cursor", r.Cursor), FromStart: r.FromStart}
	if p.err != nil {
		return p.err
	}
	return s.node.SubscribeEvents(ctx, watch, func(events []node.Event, cursor []byte) error {
		return stream.Send(&pb.SubscribeEventsResponse{Events: each(events, s.eventView), Cursor: tokenText.EncodeToString(cursor)})
	})
}

func (s *service) eventView(e *node.Event) *pb.Event {
	view := &pb.Event{At: timestamp(e.At)}
	switch b := e.Body.(type) {
	case *op.Channel:
		view.Subject = &pb.Event_Channel{Channel: channelView(b)}
	case *op.Splice:
		view.Subject = &pb.Event_Splice{Splice: spliceView(b)}
	case *op.Settlement:
		view.Subject = &pb.Event_Settlement{Settlement: settlementSummary(b)}
	case *op.Invoice:
		view.Subject = &pb.Event_Invoice{Invoice: invoiceView(b)}
	case *op.Payment:
		view.Subject = &pb.Event_Payment{Payment: paymentView(b)}
	case *op.Resized:
		view.Subject = &pb.Event_Resized{Resized: &pb.Resized{
			Channel: b.Channel.String(), NodeId: b.Peer.String(), Txid: txid(b.TxID), CapacitySat: int64(b.Capacity),
			LocalChangeSat: int64(b.LocalDelta), RemoteChangeSat: int64(b.RemoteDelta),
		}}
	case *op.Deposit:
		view.Subject = &pb.Event_Deposit{Deposit: &pb.Deposit{
			Outpoint: b.OutPoint.String(), Address: s.address(b.Script), AmountSat: int64(b.Amount), BlockHeight: b.Height,
		}}
	case *op.Shortfall:
		view.Subject = &pb.Event_Shortfall{Shortfall: &pb.Shortfall{
			NodeId: b.Peer.String(), Channel: b.Channel.String(), AmountMsat: int64(b.Amount), Reason: text(b.Reason), Unreported: int64(b.Unreported),
		}}
	case *op.ChannelAnnounced:
		view.Subject = &pb.Event_Announced{Announced: announcedView(b)}
	case *op.Rebalance:
		view.Subject = &pb.Event_Rebalance{Rebalance: &pb.Rebalance{
			NodeId: b.Peer.String(), Channel: b.Channel.String(), AmountSat: int64(b.Amount), Refusal: text(b.Refusal),
		}}
	case *op.Wake:
		view.Subject = &pb.Event_Wake{Wake: wakeView(b)}
	}
	return view
}

func wakeView(w *op.Wake) *pb.Wake {
	view := &pb.Wake{
		NodeId: w.Peer.String(), Channel: w.Channel.String(), AmountMsat: int64(w.Amount), Until: timestamp(w.Until),
		Reason: status[pb.WakeReason](w.Reason.String()), ExpiryHeight: w.Expiry,
	}
	if w.Reason == op.WakeRequest {
		view.Channel = ""
	}
	if w.Reason == op.WakePayment || w.Reason == op.WakeHTLC {
		view.PaymentHash = w.Hash.String()
	}
	return view
}
