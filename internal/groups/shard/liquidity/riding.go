package liquidity

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/channel"
)

// A payment that would fit into the spare room which its payee has just bought would be free once that has locked. So it is free
// now too, if it can join a splice that another payment has paid for. The first two payments of a burst pay for its two splices.

// offered adds up the pushes that stand on offer for a channel, beside an order's own.
func (s *Seller) offered(o *order, e *channel.Channel) (free, paid ln.Sat) {
	for _, other := range s.offering {
		switch a := other.arrival; {
		case other == o || a == nil || a.channel != e.Alias:
		case a.free:
			free += a.offer.Push
		default:
			paid += a.offer.Push
		}
	}
	return free, paid
}

// ridesFree reports whether a payment to a standing order pays nothing for its push.
func (s *Seller) ridesFree(o *order, f *firstPayment, e *channel.Channel) bool {
	free, _ := s.offered(o, e)
	return o.Standing != 0 && e.Splicer.RidesFree(free+f.amount.Sat())
}

// awaitsRide reports whether a payment should wait a moment for another's offer to end, since that may let it ride free.
func (s *Seller) awaitsRide(o *order, f *firstPayment, e *channel.Channel) bool {
	if o.Standing == 0 || o.arrival != nil || f.amount.Sat() > f.spare || s.ridesFree(o, f, e) {
		return false
	}
	_, paid := s.offered(o, e)
	return paid > 0 && (o.hindered.IsZero() || s.shared.Now.Sub(o.hindered) < roomPatience)
}
