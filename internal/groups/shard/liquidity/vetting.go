package liquidity

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel"
)

// A hub cannot tell whether the payee will take a payment: the invoice may have expired or been cancelled, or the payment
// may be a probe. So it shows the payee the parts before it funds a channel or resells an unpaid one, in an arrival_offer
// that names no channel.

// vetting is that question about an order's complete payment. It is void once the payment's parts change.
type vetting struct {
	offer lnwire.ArrivalOffer
	// conn is the connection that it is asked on. A payee that restarts is asked again, and so learns to keep running.
	conn    *channel.Conn
	reaskAt time.Time
	answer  *lnwire.ArrivalAnswer
}

// vetted reports whether a connected payee has agreed to take a payment, or runs a program that cannot be asked.
// It fails the parts that the payee refuses.
func (s *Seller) vetted(o *order, f *firstPayment) bool {
	conn := s.shard.Conn(o.Peer)
	if !conn.Init.Has(lnwire.SpliceOnArrival) {
		return true
	}
	if o.vetting == nil || o.vetting.conn != conn {
		o.vetting = &vetting{offer: s.offerOf(o, f), conn: conn}
	}
	switch v := o.vetting; {
	case v.answer == nil:
		s.repeatOffer(o.Peer, &v.offer, &v.reaskAt)
	case f.refusedIn(v.answer):
		s.failParts(o, f, v.answer.Failures)
	default:
		return true
	}
	return false
}

// takeVerdict reports whether an answer is to an order's vetting.
func (s *Seller) takeVerdict(from ln.NodeID, m *lnwire.ArrivalAnswer) bool {
	o := s.orders.byID[m.Order]
	if o == nil || o.Peer != from || o.vetting == nil || o.vetting.offer.ArrivalID != m.ArrivalID {
		return false
	}
	o.vetting.answer = m
	s.orders.activate(o, s.shared.Now)
	return true
}
