package phone

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/shipping"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// poll is short beside a block, and each look stays in this process.
const poll = 200 * time.Millisecond

// hubsTurn is the time for a hub to say what it wants of a phone that has just connected.
const hubsTurn = 2 * time.Second

// WaitCurrent waits until the node has heard its chain servers, read their blocks, and sent every penalty, claim and other
// transaction that is due. It returns the balance.
func (p *Phone) WaitCurrent(ctx context.Context) (*pb.GetBalanceResponse, error) {
	return awaitOffDuty(ctx, p, func() (*pb.GetBalanceResponse, error) {
		balance, err := p.GetBalance(ctx, &pb.GetBalanceRequest{})
		if err != nil || balance.Stale != "" {
			return nil, err
		}
		return balance, nil
	})
}

// WaitOpen waits until a channel can carry payments, which it cannot just after a start either, nor while the node
// does not see the chain. It fails if the channel is closing or closed.
func (p *Phone) WaitOpen(ctx context.Context, channel string) (*pb.Channel, error) {
	return await(ctx, p, func() (*pb.Channel, error) {
		answer, err := p.GetChannel(ctx, &pb.GetChannelRequest{Channel: channel})
		switch c := answer.GetChannel(); {
		case err != nil:
			return nil, err
		case c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && c.Online && c.Hint != nil:
			if balance, err := p.GetBalance(ctx, &pb.GetBalanceRequest{}); err != nil || balance.Stale != "" {
				return nil, err
			}
			return c, nil
		case c.Status != pb.ChannelStatus_CHANNEL_STATUS_OPEN && c.Status != pb.ChannelStatus_CHANNEL_STATUS_OPENING:
			return nil, fmt.Errorf("channel %s will not open: %s", channel, c.CloseReason)
		}
		return nil, nil
	})
}

// WaitPaid waits until an invoice is paid. It fails if the invoice expires, is cancelled, is taken back or becomes unknown.
func (p *Phone) WaitPaid(ctx context.Context, paymentHash string) (*pb.Invoice, error) {
	return await(ctx, p, func() (*pb.Invoice, error) {
		answer, err := p.GetInvoice(ctx, &pb.GetInvoiceRequest{PaymentHash: paymentHash})
		switch status := answer.GetInvoice().GetStatus(); {
		case err != nil || status == pb.InvoiceStatus_INVOICE_STATUS_OPEN || status == pb.InvoiceStatus_INVOICE_STATUS_HELD,
			status == pb.InvoiceStatus_INVOICE_STATUS_ARRIVING:
			return nil, err
		case status != pb.InvoiceStatus_INVOICE_STATUS_PAID:
			return nil, fmt.Errorf("invoice %s is %s", paymentHash, api.StatusName(status))
		}
		return answer.Invoice, nil
	})
}

// WaitLocked waits until a splice counts: it has 3 confirmations, and both ends have said so or the channel has
// closed on it. It fails if the splice fails or is cancelled. Of the splice it reads only Channel and IdempotencyKey.
func (p *Phone) WaitLocked(ctx context.Context, splice *pb.Splice) (*pb.Splice, error) {
	return await(ctx, p, func() (*pb.Splice, error) {
		s, err := p.findSplice(ctx, splice.GetChannel(), splice.GetIdempotencyKey())
		switch s.GetStatus() {
		case pb.SpliceStatus_SPLICE_STATUS_LOCKED:
			return s, nil
		case pb.SpliceStatus_SPLICE_STATUS_CANCELLED:
			return nil, fmt.Errorf("splice %q was cancelled", s.IdempotencyKey)
		case pb.SpliceStatus_SPLICE_STATUS_FAILED:
			return nil, fmt.Errorf("splice %q failed: %s", s.IdempotencyKey, s.Reason)
		case pb.SpliceStatus_SPLICE_STATUS_UNKNOWN:
			return nil, fmt.Errorf("splice %q is unknown, because the node was restored from a stale backup", s.IdempotencyKey)
		}
		return nil, err
	})
}

// WaitUnneeded waits until no splice, payment or close of a channel needs the node to keep running.
// It first waits as WaitCurrent does, and to hear from the peer of a channel that is not yet on chain.
func (p *Phone) WaitUnneeded(ctx context.Context, channel string) error {
	// Until the peer has been heard, what the channel shows may be from before a sleep.
	since, free := time.Now(), time.Time{}
	var open string
	_, err := awaitOffDuty(ctx, p, func() (*pb.Channel, error) {
		answer, err := p.GetChannel(ctx, &pb.GetChannelRequest{Channel: channel})
		c := answer.GetChannel()
		if err != nil || !c.Needed && (!live(c) || c.ClosingTxid != "") {
			return c, err
		}
		open = stillOpen(c)
		if c.Needed || !c.Online {
			since, free = time.Now(), time.Time{}
			return nil, nil
		}
		if !free.IsZero() && time.Since(free) >= hubsTurn {
			return c, nil
		}
		var peer ln.NodeID
		if _, err := hex.Decode(peer[:], []byte(c.NodeId)); err != nil {
			return nil, err
		}
		heard, err := p.machine.Node.Heard(ctx, peer, since)
		if heard && free.IsZero() {
			free = time.Now()
		}
		return nil, err
	})
	return explained(ctx, err, open)
}

// stillOpen says why a channel keeps a wait from ending, or returns "".
func stillOpen(c *pb.Channel) string {
	switch {
	case !c.Online:
		return fmt.Sprintf("channel %s is not online", c.Alias)
	case unfinished(c):
		return fmt.Sprintf("channel %s has a payment in flight", c.Alias)
	case c.Needed && c.Unconfirmed:
		return fmt.Sprintf("channel %s needs the node, and cannot be spliced until its funding has confirmed", c.Alias)
	case c.Needed:
		return fmt.Sprintf("channel %s needs the node for a splice, a close or a claim", c.Alias)
	}
	return ""
}

// explained adds what was still open to the bare error of a wait whose time has run out.
func explained(ctx context.Context, err error, open string) error {
	if open == "" || ctx.Err() == nil || err == nil || err.Error() != ctx.Err().Error() {
		return err
	}
	return fmt.Errorf("%w: %s", err, open)
}

// Leave is for an app that is about to be suspended. It ends the foreground, waits as WaitCurrent does, and
// until no channel has an HTLC. One that is left when ctx ends is finished after the hub has had the app woken.
func (p *Phone) Leave(ctx context.Context) error {
	_, err := await(ctx, p, func() (*pb.SetForegroundResponse, error) { return p.SetForeground(ctx, &pb.SetForegroundRequest{}) })
	if err != nil {
		return err
	}
	var open string
	_, err = awaitOffDuty(ctx, p, func() (*[]*pb.Channel, error) {
		channels, err := p.allChannels(ctx)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(*channels, unfinished); i >= 0 {
			open = stillOpen((*channels)[i])
			return nil, nil
		}
		return channels, nil
	})
	return explained(ctx, err, open)
}

func unfinished(c *pb.Channel) bool { return live(c) && c.Htlcs > 0 }

// live includes an opening, which waits for channel_ready, and a cooperative close, which waits for payments and splices.
func live(c *pb.Channel) bool {
	return c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPENING || c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN || c.Status == pb.ChannelStatus_CHANNEL_STATUS_CLOSING
}

func (p *Phone) findSplice(ctx context.Context, channel, key string) (*pb.Splice, error) {
	request := &pb.ListSplicesRequest{Channel: channel}
	for {
		page, err := p.ListSplices(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, s := range page.Splices {
			if s.IdempotencyKey == key {
				return s, nil
			}
		}
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			return nil, fmt.Errorf("channel %s has no splice %q", channel, key)
		}
	}
}

// awaitOffDuty is await for the waits after which an app may stop the node. It looks only while the node has nothing left to do
// about the chain, and then seals the state in any vault. If ctx ends first, the error says what that was.
func awaitOffDuty[T any](ctx context.Context, p *Phone, look func() (*T, error)) (*T, error) {
	var last string
	answer, err := await(ctx, p, func() (*T, error) {
		duty, err := p.machine.Node.Duty(ctx)
		if err != nil && p.stopped() {
			_, refusal := look() // in the API's terms
			return nil, cmp.Or(refusal, err)
		}
		if err == nil {
			last = cmp.Or(duty, p.machine.Node.VaultStatus().Trouble)
		}
		if err == nil && duty == "" {
			return look()
		}
		return nil, nil
	})
	if err != nil {
		return answer, explained(ctx, err, last)
	}
	if unsealed := p.machine.Node.Seal(ctx); unsealed != "" {
		return nil, cmp.Or(p.superseded(), fmt.Errorf("%w: %s", ctx.Err(), unsealed))
	}
	return answer, nil
}

// superseded returns a conflict if another device has taken over the wallet.
func (p *Phone) superseded() error {
	if status := p.machine.Node.VaultStatus(); status.State == shipping.Superseded {
		return op.Errorf(op.Conflict, "%s", status.Trouble)
	}
	return nil
}

// await looks until there is an answer, or an error that a retry would not mend. A superseded phone stops looking once
// it has sent what is due on chain, since the app may stop the node at that error.
func await[T any](ctx context.Context, p *Phone, look func() (*T, error)) (*T, error) {
	for {
		answer, err := look()
		if answer != nil || err != nil && ctx.Err() == nil && (p.stopped() || !Failure(err).GetRetryable()) {
			return answer, err
		}
		if conflict := p.superseded(); conflict != nil {
			if duty, err := p.machine.Node.Duty(ctx); err == nil && duty == "" {
				return nil, conflict
			}
		}
		select {
		case <-time.After(poll):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
