package api

import (
	"cmp"
	"context"
	"encoding/hex"

	"harborlane.example/spliced/internal/app/timeline"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) ListHistory(ctx context.Context, r *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	entries, next, err := onePage(ctx, s.parser(), r, s.node.History, s.historyView)
	return &pb.ListHistoryResponse{Entries: entries, NextPageToken: next}, err
}

func (s *service) historyView(e *timeline.Entry) *pb.HistoryEntry {
	view := &pb.HistoryEntry{
		Id: e.ID, Kind: status[pb.HistoryKind](e.Kind), Status: status[pb.HistoryStatus](e.Status), At: timestamp(e.At),
		AmountMsat: int64(e.Amount), FeeMsat: int64(e.Fee), ChangeMsat: int64(e.Change), Description: text(e.Description),
		NodeId: ifKnown(e.Peer), Address: s.address(e.Script), Invoice: e.Invoice, PaymentHash: ifKnown(e.Hash),
		Txid: txid(e.TxID), Channel: ifKnown(e.Channel), IdempotencyKey: keyView(e.Key), Reason: text(e.Reason),
	}
	if e.Kind != timeline.Deposit {
		view.Counterparty = cmp.Or(text(e.Address), view.Address, view.NodeId)
	}
	if e.Preimage != nil {
		view.Preimage, view.SuccessAction = hex.EncodeToString(e.Preimage[:]), actionView(e.Action, *e.Preimage)
	}
	return view
}
