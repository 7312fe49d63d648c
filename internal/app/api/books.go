package api

import (
	"context"

	"connectrpc.com/connect"

	"harborlane.example/spliced/internal/money/ledger"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) ExportBooks(ctx context.Context, r *pb.ExportBooksRequest, stream *connect.ServerStream[pb.ExportBooksResponse]) error {
	p := s.parser()
	span := p.span("from", r.From, "until", r.Until)
	if p.err != nil {
		return p.err
	}
	if err := AwaitExportTurn(ctx); err != nil {
		return err
	}
	var opening, closing ledger.Sums
	batch := &pb.ExportBooksResponse{}
	summary, err := s.node.ExportBooks(ctx, func(e *ledger.Entry) error {
		if !span.Until.IsZero() && !e.At.Before(span.Until) {
			return nil
		}
		closing.Add(e.Sums)
		if e.At.Before(span.From) {
			opening.Add(e.Sums)
			return nil
		}
		batch.Entries = append(batch.Entries, s.entryView(e))
		if len(batch.Entries) < MaxPageSize {
			return nil
		}
		full := batch
		batch = &pb.ExportBooksResponse{}
		return stream.Send(full)
	})
	if err != nil {
		return err
	}
	batch.Reconciliation = &pb.Reconciliation{
		BlockHeight: summary.Height, WalletMsat: int64(summary.Wallet), ChannelsMsat: int64(summary.Channels),
		WalletDifferenceMsat:   int64(summary.Wallet - summary.Entries.Wallet),
		ChannelsDifferenceMsat: int64(summary.Channels - summary.Entries.Channels),
		OpeningWalletMsat:      int64(opening.Wallet), OpeningChannelsMsat: int64(opening.Channels),
		ClosingWalletMsat: int64(closing.Wallet), ClosingChannelsMsat: int64(closing.Channels),
	}
	return stream.Send(batch)
}

func (s *service) entryView(e *ledger.Entry) *pb.Entry {
	view := &pb.Entry{
		At: timestamp(e.At), Kind: status[pb.EntryKind](e.Kind), Reference: e.Reference,
		WalletMsat: int64(e.Wallet), ChannelsMsat: int64(e.Channels), AmountMsat: int64(e.Amount), FeeMsat: int64(e.Fee),
		PeerChangeSat: int64(e.PeerChange), Forwards: e.Forwards, ForwardedMsat: int64(e.Forwarded), PossibleLossMsat: int64(e.PossibleLoss),
		NodeId: ifKnown(e.Peer), Address: s.address(e.Script), IdempotencyKey: keyView(e.Key), KeyOwner: keyOwnerView(e.Key), ExternalId: text(e.ExternalID),
	}
	if e.Channel != 0 {
		view.Channel = e.Channel.String()
	}
	return view
}
