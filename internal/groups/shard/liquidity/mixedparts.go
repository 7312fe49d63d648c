package liquidity

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/channel"
)

// A hub cannot see whose parts it has joined. If they are two payers', the payee keeps the first one's and fails the
// others. This file lets the rest of that payer's parts follow.

// maxChoices bounds the search of bringForward. That is every choice among a dozen parts.
const maxChoices = 1 << 12

// unmix takes a payment that is more than its fee buys room for, which may be two payers' parts.
// If no choice of them fits, it waits for more, unless that would hold up another payment.
func (s *Seller) unmix(o *order, f *firstPayment) {
	o.woken = false // The peer is running.
	if s.regroup(o, f, (f.amount.Sat()+f.spare+1).Msat()-1) {
		return
	}
	member := f.members()
	rest := order{Amount: o.Amount, Parts: slices.DeleteFunc(slices.Clone(o.Parts), func(p orderPart) bool { return member(&p) })}
	if f.parts == 1 || len(o.Parts) >= maxOrderParts || rest.complete() != nil {
		s.refuseParts(o, htlc.ErrNoChannel, f.members())
	}
}

// regroup makes the order's payment of other parts of the same hash, which add up to no more than most, if there are such.
func (s *Seller) regroup(o *order, f *firstPayment, most ln.Msat) bool {
	var same, others []orderPart
	for _, p := range o.Parts {
		if p.Hash == f.hash {
			same = append(same, p)
		} else {
			others = append(others, p)
		}
	}
	if f.amount <= most || !bringForward(same, o.Amount, most) {
		return false
	}
	o.Parts, o.vetting = append(same, others...), nil
	s.saveOrder(o)
	return true
}

// bringForward reorders parts, if it can, so that the first ones add up to between least and most. The oldest stays
// first. The payee keeps that one's payer, and so fails none of that payer's parts whichever mixtures it is shown.
func bringForward(parts []orderPart, least, most ln.Msat) bool {
	choices := maxChoices
	var extend func(chosen int, sum ln.Msat, from int) bool
	extend = func(chosen int, sum ln.Msat, from int) bool {
		if sum >= least {
			return sum <= most
		}
		for i := from; i < len(parts) && choices > 0; i++ {
			choices--
			parts[chosen], parts[i] = parts[i], parts[chosen]
			if extend(chosen+1, sum+parts[chosen].Amount, i+1) {
				return true
			}
			parts[chosen], parts[i] = parts[i], parts[chosen]
		}
		return false
	}
	return extend(1, parts[0].Amount, 1)
}

// failParts fails those of a payment's parts for which the payee has given a reason.
func (s *Seller) failParts(o *order, f *firstPayment, reasons [][]byte) {
	var given [][]byte
	member := f.members()
	failed := s.takeParts(o, func(p *orderPart) bool {
		if !member(p) {
			return false
		}
		reason := reasons[0]
		if reasons = reasons[1:]; len(reason) > 0 {
			given = append(given, reason)
		}
		return len(reason) > 0
	})
	for i := range failed {
		s.failPart(o, &failed[i], htlc.Outcome{Reason: htlc.BoundReason(given[i])})
	}
}

// feeOver returns what an order's whole payment pays over a channel, and whether its parts may go there.
func (s *Seller) feeOver(o *order, e *channel.Channel) (ln.Msat, bool) {
	if e.Opening.Unpaid() {
		return e.Opening.ZeroConf.Owed, o.Opened && e.Opening.ZeroConf.Order == o.ID
	}
	// Room that is being made for the order would never be paid for if a part went another way.
	if o.Opened || o.Opening != 0 || o.arrival != nil {
		return 0, false
	}
	agreed, err := o.Quote.Fee(o.Amount)
	return min(agreed, s.payeesFee(o, e, o.Amount)), err == nil && s.chain.ChainUnsynced() == ""
}

// topUp passes on one more part, with its share of the fee, if a channel holds some of the payment but not all. Those parts
// may have come by the order, under any leader, or by the invoice's hint for that channel.
func (s *Seller) topUp(o *order) {
	for _, e := range s.shard.ChannelsOf(o.Peer) {
		whole, ours := s.feeOver(o, e)
		if !ours || !e.Online() || s.shard.Parks(e.Alias) {
			continue
		}
		i := slices.IndexFunc(o.Parts, func(p orderPart) bool {
			held, _ := e.HeldByPeer(p.Hash)
			return held > 0 && held+p.Amount <= o.Amount
		})
		if i < 0 {
			continue
		}
		p := o.Parts[i].Outgoing
		held, kept := e.HeldByPeer(p.Hash)
		fee := shareOf(max(0, whole-kept), p.Amount, o.Amount-held)
		if !e.Opening.Unpaid() && !htlc.IsForward(p.Origin) {
			fee = 0
		}
		if fee == 0 && e.Opening.Unpaid() || fee >= p.Amount {
			return
		}
		s.takeParts(o, func(*orderPart) bool { i--; return i == -1 })
		p.Channel, p.Amount, p.ExtraFee = e.Alias, p.Amount-fee, fee
		s.htlcSwitch.AddHTLC(&p)
		return
	}
}
