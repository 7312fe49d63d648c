package payments

import (
	"cmp"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
)

// Quoter prices a node's payments. It runs outside the shards, since it may have to ask several.
type Quoter struct {
	Self     ln.NodeID
	Hub      bool
	Channels func(*op.ListChannels) ([]op.Channel, error)
	// Detour asks the shard of the payment's hash.
	Detour func(*op.QuotePay) (*op.PaymentQuote, error)
}

// Quote prices the first route that one of our channels could begin now, or else once it is online. If no hint will do, it
// prices the parts, the trampoline or the routes through the network that would be tried next, or else a channel that is opening.
func (q *Quoter) Quote(pay *op.Pay) (*op.PaymentQuote, error) {
	refusal := htlc.ErrNoChannel
	var later, opening *op.PaymentQuote
	for _, way := range ways(q.Self, pay) {
		quote := &op.PaymentQuote{Amount: pay.Amount, Fee: way.Fee, Parts: 1}
		if way.Channel.IsOrder() && q.Hub { // The payment opens that channel.
			later = cmp.Or(later, quote)
			continue
		}
		channels, err := q.Channels(&op.ListChannels{Alias: way.Channel, Peer: way.Peer, Live: true})
		if err != nil {
			return nil, err
		}
		for _, c := range channels {
			switch {
			case !c.IsOutlet():
			case c.Outlet().Soon < pay.Amount+way.Fee:
				refusal = op.Errorf(op.InsufficientFunds, "it takes %d msat, and channel %v can send %d", pay.Amount+way.Fee, c.Alias, c.Spendable)
			case c.Status == op.ChannelOpening:
				opening = cmp.Or(opening, quote)
			case !c.Online:
				later = cmp.Or(later, quote)
			default:
				return quote, nil
			}
		}
	}
	if later != nil {
		return later, nil
	}
	if opening != nil && !q.Hub {
		refusal = op.Errorf(op.PeerOffline, "the channel is not online")
	}
	detour, err := q.Detour(&op.QuotePay{Pay: *pay, Failure: *refusal})
	if err != nil && opening != nil {
		return opening, nil
	}
	return detour, err
}
