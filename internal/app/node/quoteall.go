package node

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// QuoteAll prices the largest payment that the node could make now. It is a quote and no way to pay, because a key
// must stand for one amount however the balance changes between its tries.
func (n *Node) QuoteAll(ctx context.Context, r *PayInvoice) (*op.PaymentQuote, error) {
	switch {
	case n.cfg.Coordinator:
		return nil, &op.Error{Code: op.Unsupported, Field: "all", Message: "is not for a hub"}
	case r.Amount != 0:
		return nil, op.BadField("amount_msat", "must be left out with all")
	}
	channels, err := n.currentChannels(ctx, r.Channel)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(channels, unlocked) {
		return nil, op.ErrUnlocked
	}
	if r.Invoice == "" {
		return quoteAllToAnyone(channels)
	}
	if inv, _ := decodeInvoice(r.Invoice); inv != nil && inv.Amount != 0 {
		return nil, op.BadField("all", "is for an invoice that has no amount, and this one asks for %d msat", inv.Amount)
	}
	var most ln.Msat
	for _, c := range channels {
		most += c.Spendable + c.Arriving
	}
	quote := func(amount ln.Msat) (*op.PaymentQuote, error) {
		sized := *r
		sized.Amount = amount
		return n.QuotePayment(ctx, &sized)
	}
	amount := largest(most, func(amount ln.Msat) bool {
		_, failure := quote(amount)
		if hasCode(failure, op.NoAnswer) || hasCode(failure, op.Busy) || ctx.Err() != nil {
			err = cmp.Or(err, failure) // That says nothing of the amount.
		}
		return failure == nil
	})
	if err != nil {
		return nil, err
	}
	return quote(max(1, amount))
}

// currentChannels lists the live channels, or one, once a phone that has just started has heard what it has missed.
func (n *Node) currentChannels(ctx context.Context, alias ln.ShortID) ([]op.Channel, error) {
	return n.ListChannels(ctx, &op.ListChannels{Alias: alias, Live: true, Current: format.Has(format.CurrentListings)})
}

func unlocked(c op.Channel) bool {
	return c.Status == op.ChannelOpen && slices.ContainsFunc(c.Candidates, func(k op.Candidate) bool { return k.LocalDelta > 0 && k.Confirmations >= chain.FinalDepth })
}

// largest returns the highest amount up to most that fits, or zero.
func largest(most ln.Msat, fits func(ln.Msat) bool) ln.Msat {
	return ln.Msat(sort.Search(int(most), func(below int) bool { return !fits(ln.Msat(below) + 1) }))
}

// quoteAllToAnyone takes the channel that can deliver most at its hub's price for any invoice.
func quoteAllToAnyone(channels []op.Channel) (*op.PaymentQuote, error) {
	best, refusal := &op.PaymentQuote{Parts: 1, Trampoline: true}, op.Errorf(op.InsufficientFunds, "no channel can send more than the fee")
	for _, c := range channels {
		switch soon := c.Spendable + c.Arriving; {
		case soon == 0:
		case !c.Online:
			refusal = op.Errorf(op.PeerOffline, "channel %v is not online, so its peer's price is not known", c.Alias)
		case c.Trampoline == ln.Policy{}:
			refusal = op.BadField("invoice", "is required, since the peer of channel %v has no price for any payee", c.Alias)
		default:
			if amount := largest(soon, func(a ln.Msat) bool { return a+c.Trampoline.Fee(a) <= soon }); amount > best.Amount {
				best.Amount, best.Fee = amount, c.Trampoline.Fee(amount)
			}
		}
	}
	if best.Amount == 0 {
		return nil, refusal
	}
	return best, nil
}
