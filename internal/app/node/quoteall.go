package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	"harborlane.example/spliced/internal/network/lnurl"
	"harborlane.example/spliced/internal/protocol/payer"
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
	if kind := destination.Classify(r.Invoice).Kind; kind == destination.LNURL || kind == destination.Offer {
		return n.quoteAllToPayee(ctx, r, channels)
	}
	if r.Invoice == "" {
		return quoteAllToAnyone(channels)
	}
	if inv, _ := decodeInvoice(r.Invoice); inv != nil && inv.Amount != 0 {
		return nil, op.BadField("all", "is for an invoice that has no amount, and this one asks for %d msat", inv.Amount)
	}
	least := *r
	least.Amount = 1
	pay, err := n.payToQuote(ctx, &least)
	if err != nil {
		return nil, err
	}
	return n.quoteLargest(ctx, pay, sendable(channels), 1)
}

// quoteAllToPayee fetches an invoice and leaves it unpaid, since only that shows the fees of the payee's own hops.
func (n *Node) quoteAllToPayee(ctx context.Context, r *PayInvoice, channels []op.Channel) (*op.PaymentQuote, error) {
	most := sendable(channels) / wholeSat * wholeSat
	if most == 0 {
		return quoteAllToAnyone(channels)
	}
	pay, err := n.samplePay(lnurl.ForSample(ctx), r.Invoice, most)
	if refusal, ok := errors.AsType[*op.Error](err); ok && (refusal.Code == op.Rejected || refusal.Field == "amount_msat") {
		return quoteAllToAnyone(channels) // The payee may take less, or want a comment.
	} else if err != nil {
		return nil, err
	}
	pay.Channel = r.Channel
	return n.quoteLargest(ctx, pay, most, wholeSat)
}

func sendable(channels []op.Channel) (sum ln.Msat) {
	for _, c := range channels {
		sum += c.Spendable + c.Arriving
	}
	return sum
}

func (n *Node) samplePay(ctx context.Context, code string, amount ln.Msat) (*op.Pay, error) {
	if destination.Classify(code).Kind == destination.LNURL {
		address, err := lnurl.Parse(code)
		if err != nil {
			return nil, err
		}
		salt, err := n.fetchInvoice(ctx, &PayAddress{Address: address, Amount: amount})
		if err != nil {
			return nil, err
		}
		return n.payFor(ctx, &PayInvoice{Invoice: billIn(string(salt)).Invoice})
	}
	request := &PayOffer{Offer: code, Amount: amount}
	offer, most, err := request.Check()
	if err != nil {
		return nil, err
	}
	if !offer.Accepts(*n.cfg.Params.GenesisHash) {
		return nil, op.BadField("invoice", "is an offer for another network than %s", n.cfg.Params.Name)
	}
	text, err := n.requestInvoice(ctx, request, offer, most, []byte(NewKey()))
	if err != nil {
		return nil, err
	}
	inv, err := bolt12.ParseInvoice(string(text))
	if err != nil {
		return nil, err
	}
	return n.payForOffer(ctx, inv)
}

// quoteLargest finds the highest multiple of unit, up to most, that has a quote.
func (n *Node) quoteLargest(ctx context.Context, pay *op.Pay, most, unit ln.Msat) (_ *op.PaymentQuote, err error) {
	quote := func(amount ln.Msat) (*op.PaymentQuote, error) { return n.quoteWithSurcharge(ctx, *pay, amount) }
	amount := largest(most, unit, func(amount ln.Msat) bool {
		_, failure := quote(amount)
		if hasCode(failure, op.NoAnswer) || hasCode(failure, op.Busy) || ctx.Err() != nil {
			err = cmp.Or(err, failure) // That says nothing of the amount.
		}
		return failure == nil
	})
	if err != nil {
		return nil, err
	}
	return quote(max(unit, amount))
}

// quoteWithSurcharge leaves room for the higher price that a trampoline names once it has met the payee's own hops.
func (n *Node) quoteWithSurcharge(ctx context.Context, pay op.Pay, amount ln.Msat) (*op.PaymentQuote, error) {
	pay.Amount = amount
	quote, err := n.quotePay(ctx, &pay)
	surcharge := payer.Surcharge(&pay)
	if err != nil || !quote.Trampoline || surcharge == 0 {
		return quote, err
	}
	pay.Amount += surcharge
	if quote, err = n.quotePay(ctx, &pay); err != nil {
		return nil, err
	}
	return &op.PaymentQuote{Amount: amount, Fee: quote.Fee + surcharge, Parts: quote.Parts, Trampoline: true}, nil
}

// currentChannels lists the live channels, or one, once a phone that has just started has heard what it has missed.
func (n *Node) currentChannels(ctx context.Context, alias ln.ShortID) ([]op.Channel, error) {
	return n.ListChannels(ctx, &op.ListChannels{Alias: alias, Live: true, Current: format.Has(format.CurrentListings)})
}

func unlocked(c op.Channel) bool {
	return c.Status == op.ChannelOpen && slices.ContainsFunc(c.Candidates, func(k op.Candidate) bool { return k.LocalDelta > 0 && k.Confirmations >= chain.FinalDepth })
}

// wholeSat divides each amount that the node chooses for a payee which has yet to make an invoice. Many take no fraction.
const wholeSat ln.Msat = 1000

// largest returns the highest multiple of unit up to most that fits, or zero.
func largest(most, unit ln.Msat, fits func(ln.Msat) bool) ln.Msat {
	return unit * ln.Msat(sort.Search(int(most/unit), func(below int) bool { return !fits(unit * ln.Msat(below+1)) }))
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
			if amount := largest(soon, wholeSat, func(a ln.Msat) bool { return a+c.Trampoline.Fee(a) <= soon }); amount > best.Amount {
				best.Amount, best.Fee = amount, c.Trampoline.Fee(amount)
			}
		}
	}
	if best.Amount == 0 {
		return nil, refusal
	}
	return best, nil
}
