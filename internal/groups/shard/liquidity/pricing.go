package liquidity

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
)

// This file is the hub's end of a payment that names a standing order. If no channel has room, the payment gets an order at the price
// of that moment. The payee reads the total from a part's onion and agrees to the price, and from then on the order is like any other.

// pricedFor is how long such an order waits for its payer's next try.
const pricedFor = 10 * time.Minute

// resendWithin is how long an order waits for the parts that its payee has given back. Some payers never send them again.
const resendWithin = 10 * time.Second

// paymentID names a payment to a standing order.
type paymentID struct {
	standing ln.ShortID
	hash     ln.Hash
}

// pricing is the question to an order's payee about the order's first part. It is void once a part is taken away.
type pricing struct {
	offer   lnwire.PriceOffer
	reaskAt time.Time
	answer  *lnwire.PriceAnswer
}

// orderOf returns the order that an offer names, or that its payment has been given, or nil.
func (b *orderBook) orderOf(offer *htlc.Outgoing) *order {
	return cmp.Or(b.byID[offer.Channel], b.byPayment[paymentID{standingID(offer.Channel), offer.Hash}])
}

// FallbackFor returns the channel whose terms hold for a payment to a standing order. It returns zero if the wallet has none, and for any other id.
func (s *Seller) FallbackFor(id ln.ShortID) (alias ln.ShortID) {
	standing := s.standingOrder(id)
	if standing == nil {
		return 0
	}
	for _, e := range s.shard.ChannelsOf(standing.Peer) {
		if e.Stored() && !e.Gone() && !e.Closing.Wanted && !e.Opening.Unpaid() {
			return e.Alias
		}
	}
	return 0
}

// RoomFor takes an offer that names a standing order. It returns a channel with room for all of the payment that the payee
// does not hold yet, or zero if the offer must wait with an order. Parts that went different ways would never meet.
func (s *Seller) RoomFor(offer *htlc.Outgoing) ln.ShortID {
	standing := s.standingOrder(offer.Channel)
	if offer.Peer != (ln.NodeID{}) && offer.Peer != standing.Peer {
		return 0
	}
	if o := s.orders.orderOf(offer); o != nil && (len(o.Parts) > 0 || o.Opening != 0 || o.Opened) {
		return 0
	}
	needed, inParts := s.due(standing.Peer, offer)
	if inParts {
		needed = offer.Amount
	}
	if e := s.withRoom(standing.Peer, needed); e != nil {
		delete(s.splitAsks, paymentID{standing.ID, offer.Hash}) // Its payer has split it, and may begin again.
		return e.Alias
	}
	if s.quoteFor(standing) == nil { // The channel gives the refusal.
		return s.channelOr(s.FallbackFor(offer.Channel), standing.Peer, offer.Amount)
	}
	return 0
}

// channelOr returns a channel that can carry a part of a payment that buys nothing, or else the fallback.
func (s *Seller) channelOr(fallback ln.ShortID, peer ln.NodeID, amount ln.Msat) ln.ShortID {
	if e := s.withRoom(peer, amount); e != nil {
		return e.Alias
	}
	return fallback
}

// withRoom returns a channel that has been paid for and can carry an amount, or nil.
func (s *Seller) withRoom(peer ln.NodeID, amount ln.Msat) *channel.Channel {
	paid, _ := s.channelsFor(&order{Peer: peer, Opened: true}, &firstPayment{amount: amount})
	return paid
}

// heldBy is how much of a payment a peer has been offered, and has neither claimed nor failed.
func (s *Seller) heldBy(peer ln.NodeID, hash ln.Hash) (sum ln.Msat) {
	for _, e := range s.shard.ChannelsOf(peer) {
		held, _ := e.HeldByPeer(hash)
		sum += held
	}
	return sum
}

// quoteFor returns the present price for a standing order's wallet, or nil if the hub sells it nothing.
func (s *Seller) quoteFor(standing *standingOrder) *lsps.Quote {
	menu, refusal := s.menuFor(standing.Peer, standing.Token)
	if refusal != nil || len(menu.Quotes) == 0 {
		return nil
	}
	return &menu.Quotes[0]
}

// orderFor makes the order of a payment that names a standing order. Anybody who has seen an invoice can cause one,
// so these leave half of the places to the orders that wallets place themselves.
func (s *Seller) orderFor(offer *htlc.Outgoing) (*order, *op.Error) {
	b, standing := &s.orders, s.standingOrder(offer.Channel)
	if standing == nil {
		return nil, htlc.ErrNoChannel
	}
	quote := s.quoteFor(standing)
	switch {
	case quote == nil:
		return nil, htlc.ErrNoChannel
	case (b.perPeer[standing.Peer] >= maxOrdersPerPeer/2 || len(b.all) >= maxOrders/2) && !s.displace(standing.Peer, offer.Amount):
		return nil, errTooManyHeld
	}
	quote.EndAt(s.shared.Now.Add(pricedFor))
	return s.newOrder(standing.Peer, quote, paymentID{standing.ID, offer.Hash}), nil
}

// displace frees a place for a wallet's payment, and reports whether it could. It takes that of the incomplete payment that
// holds least, if that is less than the amount. So only money that stays locked can keep a payment out.
func (s *Seller) displace(wallet ln.NodeID, amount ln.Msat) bool {
	anyWallet := s.orders.perPeer[wallet] < maxOrdersPerPeer/2
	var least *order
	for _, o := range s.orders.all {
		if o.Standing == 0 || o.Peer != wallet && !anyWallet || o.Opening != 0 || o.Opened {
			continue
		}
		if held := o.held(); held < amount && (o.unpriced() || held < o.Amount) {
			least, amount = o, held
		}
	}
	if least == nil {
		return false
	}
	parts := s.takeParts(least, everyPart)
	s.dropOrder(least)
	for i := range parts {
		s.failPart(least, &parts[i], htlc.Outcome{Local: errTooManyHeld})
	}
	return true
}

func (o *order) held() (sum ln.Msat) {
	for i := range o.Parts {
		sum += o.Parts[i].Amount
	}
	return sum
}

// unpriced reports whether an order's payee has yet to agree to its price.
func (o *order) unpriced() bool { return o.Standing != 0 && o.Amount == 0 }

// reprice comes before a part is added. A new try of an invoice with no amount may have another total, or meet another policy.
func (s *Seller) reprice(o *order) {
	if o.Standing != 0 && len(o.Parts) == 0 && o.Opening == 0 && s.heldBy(o.Peer, o.Hash) == 0 {
		o.Amount = 0
		if standing := s.standingOrder(o.Standing); standing != nil && !o.Opened {
			requote(o, s.quoteFor(standing))
		}
	}
}

// requote gives an order the present price, if there is one. The order ends when it would have.
func requote(o *order, quote *lsps.Quote) {
	if quote != nil {
		quote.ValidUntil, quote.Promise = o.Quote.ValidUntil, ""
		o.Quote = *quote
	}
}

// pursuePrice takes the next step for an order that is unpriced.
func (s *Seller) pursuePrice(o *order) {
	if len(o.Parts) == 0 {
		return
	}
	first := o.Parts[0]
	if !s.rouse(o, &firstPayment{hash: o.Hash, amount: first.Amount, until: first.Until}) {
		return
	}
	o.overtaken = o.overtaken || s.heldBy(o.Peer, o.Hash) > 0
	if o.pricing == nil {
		o.pricing = &pricing{offer: lnwire.PriceOffer{
			ArrivalID: lnwire.ArrivalID{Order: o.ID, Number: s.env.Rand().Uint64(), Hash: o.Hash},
			Part:      lnwire.ArrivalPart{Expiry: first.Expiry, Onion: first.Onion}, MinFee: o.Quote.MinFee.Msat(), FeePPM: o.Quote.FeePPM,
		}}
	}
	p := o.pricing
	switch {
	case p.answer == nil:
		s.repeatOffer(o.Peer, &p.offer, &p.reaskAt)
	case len(p.answer.Failure) > 0:
		s.failParts(o, &firstPayment{hash: o.Hash, parts: 1}, [][]byte{p.answer.Failure})
	case !o.sells(p.answer.Total):
		s.forwardParts(o)
	case s.heldBy(o.Peer, o.Hash) > 0: // The payee gives back the parts that went ahead, each time that it is asked.
		s.repeatOffer(o.Peer, &p.offer, &p.reaskAt)
	default:
		o.Amount, o.pricing = p.answer.Total, nil
		if o.overtaken {
			o.overtaken, o.resendBy = false, s.shared.Now.Add(resendWithin)
		}
		s.saveOrder(o)
	}
}

var errNotResent = op.Errorf(op.Unavailable, "the parts that the payee gave back, to buy room, were not sent again")

// awaitResent fails what is left of a payment whose payer has given up. Its retry finds the order, so no part goes ahead again.
func (s *Seller) awaitResent(o *order) {
	if o.resendBy.IsZero() {
		return
	}
	if o.held() >= o.Amount {
		o.resendBy = time.Time{}
	} else if !s.shared.Now.Before(o.resendBy) {
		s.refuseParts(o, errNotResent, everyPart)
	}
}

func (o *order) sells(total ln.Msat) bool {
	_, refusal := o.Quote.Fee(total)
	return refusal == nil
}

var errNoPurchase = op.Errorf(op.Unavailable, "the payee has no channel, and buys none for this payment at the present price")

// forwardParts passes on a payment that buys nothing. It may fit after all, and otherwise its channel gives the refusal.
func (s *Seller) forwardParts(o *order) {
	alias := s.FallbackFor(o.Standing)
	if alias == 0 {
		s.refuseParts(o, errNoPurchase, everyPart)
		return
	}
	for _, p := range s.takeParts(o, everyPart) {
		p.Channel = s.channelOr(alias, o.Peer, p.Amount)
		s.htlcSwitch.AddHTLC(&p)
	}
}

func (s *Seller) receivePriceAnswer(from ln.NodeID, m *lnwire.PriceAnswer) {
	if o := s.orders.byID[m.Order]; o != nil && o.Peer == from && o.pricing != nil && o.pricing.offer.ArrivalID == m.ArrivalID {
		o.pricing.answer = m
		s.orders.activate(o, s.shared.Now)
	}
}

// dropIfUnwanted forgets an order that no payee has agreed to as soon as it is empty, or probes would use up the places.
func (s *Seller) dropIfUnwanted(o *order) {
	if o.unpriced() && len(o.Parts) == 0 && !o.Opened {
		s.dropOrder(o)
	}
}

// dropOrder takes an empty order. One that was displaced comes again with its last review.
func (s *Seller) dropOrder(o *order) {
	if b := &s.orders; b.byID[o.ID] == o {
		s.env.Delete(o.key())
		b.forget(o)
		b.all = slices.DeleteFunc(b.all, func(other *order) bool { return other == o })
	}
}

// payeesFee is what an order's buyer pays for an amount over a channel that has been paid for. The payer of a standing order has paid that.
func (s *Seller) payeesFee(o *order, e *channel.Channel, amount ln.Msat) ln.Msat {
	if o.Standing != 0 {
		return 0
	}
	return s.policyOf(e).Fee(amount)
}
