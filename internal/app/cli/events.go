package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) eventsCommand() *cobra.Command {
	c := command("events", "Follow what happens, until interrupted")
	request := &pb.SubscribeEventsRequest{}
	c.Flags().StringVar(&request.Cursor, "cursor", "", "resume from a cursor that this command printed")
	c.Flags().BoolVar(&request.FromStart, "from-start", false, "begin with the oldest event that is kept")
	c.RunE = func(c *cobra.Command, _ []string) error {
		if err := checkText(c, nil); err != nil {
			return err
		}
		cursor, err := a.follow(c.Context(), request)
		if cursor != "" && !a.json {
			fmt.Fprintln(a.stderr, "To resume, add --cursor="+cursor)
		}
		if c.Context().Err() == nil {
			return err
		}
		return nil
	}
	return c
}

// follow prints events until the stream ends, and returns the cursor after the last.
func (a *app) follow(ctx context.Context, request *pb.SubscribeEventsRequest) (cursor string, err error) {
	client, err := a.client()
	if err != nil {
		return "", err
	}
	stream, err := client.SubscribeEvents(ctx, request)
	if err != nil {
		return "", err
	}
	defer stream.Close()
	for stream.Receive() {
		if err := a.showEvents(stream.Msg()); err != nil {
			return cursor, err
		}
		cursor = stream.Msg().Cursor
	}
	return cursor, stream.Err()
}

func (a *app) showEvents(batch *pb.SubscribeEventsResponse) error {
	if a.json {
		return writeJSON(a.stdout, batch)
	}
	p := newPage(a.stdout)
	for _, e := range batch.Events {
		p.row(append([]any{e.At}, eventCells(e)...)...)
	}
	return p.flush()
}

func eventCells(e *pb.Event) []any {
	switch s := e.Subject.(type) {
	case *pb.Event_Channel:
		return []any{"channel", s.Channel.Alias, s.Channel.Status, s.Channel.CloseReason}
	case *pb.Event_Splice:
		return []any{"splice", s.Splice.Channel, s.Splice.Status, change(s.Splice.AmountSat), s.Splice.Reason}
	case *pb.Event_Resized:
		return []any{"resized", s.Resized.Channel, sat(s.Resized.CapacitySat), s.Resized.Txid}
	case *pb.Event_Settlement:
		return []any{"settlement", s.Settlement.SettlementId, s.Settlement.Status, s.Settlement.Reason}
	case *pb.Event_Invoice:
		return []any{"invoice", s.Invoice.PaymentHash, s.Invoice.Status, msat(s.Invoice.ReceivedMsat)}
	case *pb.Event_Payment:
		return []any{"payment", s.Payment.PaymentHash, s.Payment.Status, msat(s.Payment.AmountMsat)}
	case *pb.Event_Deposit:
		return []any{"deposit", s.Deposit.Address, sat(s.Deposit.AmountSat), s.Deposit.Outpoint}
	case *pb.Event_Shortfall:
		return []any{"shortfall", s.Shortfall.NodeId, msat(s.Shortfall.AmountMsat), s.Shortfall.Reason}
	case *pb.Event_Announced:
		return announcedCells(s.Announced)
	case *pb.Event_Rebalance:
		return []any{"rebalance", s.Rebalance.Channel, change(s.Rebalance.AmountSat), s.Rebalance.Refusal}
	case *pb.Event_Wake:
		return []any{"wake", s.Wake.NodeId, msat(s.Wake.AmountMsat), "until", s.Wake.Until, s.Wake.Reason}
	}
	return []any{"unknown"}
}
