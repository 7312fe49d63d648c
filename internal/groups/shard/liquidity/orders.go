package liquidity

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// Node keys cost nothing, so only the bounds for a shard hold against a stranger.
const (
	maxOrdersPerPeer = 64
	maxOrders        = 8192
	maxOrderParts    = 32
	maxHeldParts     = 2048
)

const (
	// orderHold is how long a payment waits for its other parts, its payee and its channel, as bLIP 52 asks.
	orderHold = 90 * time.Second
	// reviewEvery is how often the orders that hold payments are looked at. Hooks in the paths of peers and
	// channels would be sooner, and would cost every other payment.
	reviewEvery = 100 * time.Millisecond
)

// order is a peer's purchase of a channel, which is opened when a payment names the order's id.
type order struct {
	ID    ln.ShortID `cbor:"1,keyasint"`
	Peer  ln.NodeID  `cbor:"2,keyasint"`
	Quote lsps.Quote `cbor:"3,keyasint"`
	// Amount is zero if the first HTLC is the whole payment, or while it is unpriced.
	Amount ln.Msat     `cbor:"4,keyasint,omitzero"`
	Parts  []orderPart `cbor:"5,keyasint,omitempty"`
	// Opening is the fee of the channel that the control group has been asked for, until it answers.
	Opening ln.Msat `cbor:"6,keyasint,omitzero"`
	// Opened says that the order has had its one channel or splice, and that no other order has taken that over.
	Opened bool `cbor:"7,keyasint,omitzero"`
	// Epoch is the shard's when the order was taken.
	Epoch uint64 `cbor:"8,keyasint,omitzero"`
	// Room is what the limit on strangers keeps for its payment.
	Room ln.Msat `cbor:"9,keyasint,omitzero"`
	// Standing and Hash name the payment for which the hub has made it, if no wallet has placed it. See pricing.go.
	Standing ln.ShortID `cbor:"11,keyasint,omitzero"`
	Hash     ln.Hash    `cbor:"12,keyasint,omitzero"`

	expires, retryAt time.Time
	// hindered is since when its payment has waited for another order's.
	hindered        time.Time
	woken, isActive bool
	// overtaken says that parts went ahead over a channel while it was unpriced. Once they are given back, they are due by resendBy.
	overtaken bool
	resendBy  time.Time
	// withheld is why the control group would open no channel at the last try, if a bound was the reason.
	withheld string
	pricing  *pricing
	// vetting is set once its payee has been asked whether a channel should be opened or resold for its payment.
	vetting *vetting
	// arrival is set while its payment is being offered as the push of a splice.
	arrival *arrival
	// free is set while the limit on strangers keeps room for its payment.
	free func()
}

func (o *order) freeRoom() {
	if o.free != nil {
		o.free()
		o.free = nil
	}
	o.Room = 0
}

func (s *Seller) keepRoom(o *order, amount ln.Msat) {
	o.free = s.shard.Reserve(o.Peer, amount)
	o.Room = amount
}

// orderPart is an HTLC that waits, until then at the latest.
type orderPart struct {
	htlc.Outgoing `cbor:"1,keyasint"`
	Until         time.Time `cbor:"2,keyasint"`
}

func (o *order) key() []byte {
	return idKey(keyspace.Orders, o.ID)
}

// orderBook holds a shard's orders.
type orderBook struct {
	byID      map[ln.ShortID]*order
	byPayment map[paymentID]*order
	perPeer   map[ln.NodeID]int
	// opening holds the peers for which a channel is being opened.
	opening map[ln.NodeID]bool
	// all is in order of expiry, and active lists those that hold payments.
	all, active []*order
	parts       int
	review      time.Time
}

func (s *Seller) loadOrders() {
	b := &s.orders
	b.byID, b.perPeer, b.opening = map[ln.ShortID]*order{}, map[ln.NodeID]int{}, map[ln.NodeID]bool{}
	b.byPayment = map[paymentID]*order{}
	for _, o := range group.All[order](s.env, []byte(keyspace.Orders)) {
		o.expires = o.Quote.Expires()
		b.add(o)
		for i := range o.Parts {
			// The last leader's clock may have been ahead.
			o.Parts[i].Until = group.Sooner(o.Parts[i].Until, s.shared.Now.Add(orderHold))
		}
		if o.Opening != 0 {
			b.opening[o.Peer] = true
		}
		if o.Room != 0 {
			s.keepRoom(o, o.Room)
		}
		if len(o.Parts) > 0 {
			b.parts += len(o.Parts)
			b.activate(o, s.shared.Now)
		}
	}
}

func (b *orderBook) add(o *order) {
	b.byID[o.ID] = o
	if o.Standing != 0 {
		b.byPayment[paymentID{o.Standing, o.Hash}] = o
	}
	b.perPeer[o.Peer]++
	b.enqueue(o)
}

func (b *orderBook) enqueue(o *order) {
	at, _ := slices.BinarySearchFunc(b.all, o.expires, func(o *order, t time.Time) int { return o.expires.Compare(t) })
	b.all = slices.Insert(b.all, at, o)
}

func (b *orderBook) activate(o *order, now time.Time) {
	if !o.isActive {
		o.isActive, b.active = true, append(b.active, o)
	}
	b.review = group.Sooner(b.review, now.Add(reviewEvery/10))
}

func (b *orderBook) due() time.Time {
	if len(b.all) == 0 {
		return b.review
	}
	return group.Sooner(b.review, b.all[0].expires)
}

func (s *Seller) saveOrder(o *order) { s.env.Put(o.key(), codec.Marshal(o)) }

// takeOrder answers lsps2.buy.
func (s *Seller) takeOrder(buyer ln.NodeID, features *lnwire.Init, p *lsps.BuyParams) (*lsps.Bought, *lsps.Error) {
	b := &s.orders
	if err := p.Check(s.shared.Ring, buyer, s.shared.Now); err != nil {
		return nil, err
	}
	if s.shared.Sell == nil || b.perPeer[buyer] >= maxOrdersPerPeer || len(b.all) >= maxOrders {
		return nil, &lsps.Error{Code: lsps.ClientRejected, Message: "no more orders are taken for now"}
	}
	o := s.newOrder(buyer, &p.Quote, paymentID{})
	if p.Amount != nil {
		o.Amount = p.Amount.Msat()
	}
	s.saveOrder(o)
	return &lsps.Bought{Order: lsps.ShortID(o.ID), ExpiryDelta: s.shared.PolicyToward(features).ExpiryDelta}, nil
}

// newOrder enters an order, which its caller stores.
func (s *Seller) newOrder(buyer ln.NodeID, quote *lsps.Quote, payment paymentID) *order {
	o := &order{Peer: buyer, Quote: *quote, Standing: payment.standing, Hash: payment.hash, Epoch: s.shared.Trust.Epoch(), expires: quote.Expires()}
	o.Quote.Promise = ""
	for o.ID == 0 || s.orders.byID[o.ID] != nil {
		o.ID = s.newID(buyer)
	}
	s.orders.add(o)
	return o
}

var errTooManyHeld = op.Errorf(op.Busy, "too many payments are waiting for new channels")

// Hold takes a payment, or a part of one, that names an order or a standing order.
func (s *Seller) Hold(offer htlc.Outgoing) *op.Error {
	b := &s.orders
	switch payee, _, known := s.Order(offer.Channel); {
	case !known || offer.Peer != ln.NodeID{} && offer.Peer != payee:
		return htlc.ErrNoChannel
	case s.closed:
		return htlc.ErrAbsent(offer.Channel)
	case offer.Amount < 2: // one to keep, and one to pass on
		return op.Errorf(op.Invalid, "the payment is too small")
	case b.parts >= maxHeldParts:
		return errTooManyHeld
	case s.asksToSplit(&offer):
		return errSplit
	}
	o := b.orderOf(&offer)
	if o == nil {
		made, refusal := s.orderFor(&offer)
		if refusal != nil {
			return refusal
		}
		o = made
	}
	switch {
	case o.Standing == 0 && !s.shared.Now.Before(o.Quote.Expires()):
		return htlc.ErrNoChannel
	case len(o.Parts) >= maxOrderParts:
		return errTooManyHeld
	}
	s.reprice(o)
	if offer.Amount >= o.Amount {
		s.refuseRivals(o, offer.Hash)
	}
	o.Parts, o.woken = append(o.Parts, orderPart{Outgoing: offer, Until: s.shared.Now.Add(orderHold)}), false
	b.parts++
	b.activate(o, s.shared.Now)
	s.saveOrder(o)
	return nil
}

// refuseRivals makes way for a whole payment. It has no other parts, so those that wait for theirs are another payer's.
func (s *Seller) refuseRivals(o *order, hash ln.Hash) {
	ahead := cmp.Or(o.complete(), &firstPayment{}).members()
	s.refuseParts(o, htlc.ErrNoChannel, func(p *orderPart) bool { return !ahead(p) && p.Hash == hash && p.Amount < o.Amount })
}

// takeParts removes the parts that match from an order.
func (s *Seller) takeParts(o *order, match func(*orderPart) bool) (taken []htlc.Outgoing) {
	o.Parts = slices.DeleteFunc(o.Parts, func(p orderPart) bool {
		if !match(&p) {
			return false
		}
		taken = append(taken, p.Outgoing)
		return true
	})
	if len(taken) > 0 {
		s.orders.parts -= len(taken)
		s.voidOffer(o)
		o.freeRoom()
		o.hindered, o.resendBy, o.vetting, o.pricing = time.Time{}, time.Time{}, nil, nil
		s.saveOrder(o)
	}
	return taken
}

func (s *Seller) refuseParts(o *order, why *op.Error, match func(*orderPart) bool) {
	asked := o.vetting
	for _, offer := range s.takeParts(o, match) {
		s.failPart(o, &offer, htlc.Outcome{Local: why})
	}
	if asked != nil && o.vetting == nil { // The payee may be keeping its invoice open for this payment.
		s.sendResult(o.Peer, asked.offer.ArrivalID, false)
	}
}

// tickOrders moves the waiting payments on, and forgets the orders whose time is up.
func (s *Seller) tickOrders() {
	b, now := &s.orders, s.shared.Now
	if due := b.due(); due.IsZero() || now.Before(due) {
		return
	}
	active := b.active
	b.active, b.review = nil, time.Time{}
	asks := asksPerReview
	// Orders that are refused again and again must not take the turn of one that has had no try.
	slices.SortStableFunc(active, func(a, b *order) int { return a.retryAt.Compare(b.retryAt) })
	for _, o := range active {
		s.pursue(o, &asks)
		o.isActive = len(o.Parts) > 0
		if o.isActive {
			b.active, b.review = append(b.active, o), now.Add(reviewEvery)
		}
		s.dropIfUnwanted(o)
	}
	for len(b.all) > 0 && !now.Before(b.all[0].expires) {
		o := b.all[0]
		b.all[0], b.all = nil, b.all[1:]
		if o.isActive || o.Opening != 0 {
			o.expires = now.Add(orderHold)
			b.enqueue(o)
			continue
		}
		s.env.Delete(o.key())
		b.forget(o)
	}
}

func (b *orderBook) forget(o *order) {
	o.freeRoom()
	delete(b.byID, o.ID)
	delete(b.byPayment, paymentID{o.Standing, o.Hash})
	b.perPeer[o.Peer]--
	if b.perPeer[o.Peer] == 0 {
		delete(b.perPeer, o.Peer)
	}
}

// Keep drops from memory the orders whose slots have moved to another shard.
func (s *Seller) Keep(owns func(ln.ShortID) bool) {
	s.standing.last = nil
	maps.DeleteFunc(s.standing.trials, func(id ln.ShortID, _ time.Time) bool { return !owns(id) })
	b, moved := &s.orders, func(o *order) bool { return !owns(o.ID) }
	for _, o := range b.all {
		if moved(o) {
			b.forget(o)
			b.parts -= len(o.Parts)
			delete(b.opening, o.Peer)
		}
	}
	b.all, b.active = slices.DeleteFunc(b.all, moved), slices.DeleteFunc(b.active, moved)
}
