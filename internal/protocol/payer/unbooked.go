package payer

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
)

// Unbooked returns by how much the node's balances fall short of its books, for the payments that have a preimage and
// parts still open. A payment of ours is booked whole at the first preimage, and a relay only after its last part.
func (py *Payer) Unbooked() (sum ln.Msat) {
	for _, p := range py.payments {
		sum += p.unbooked()
	}
	return sum
}

// UnbookedOf is Unbooked for one payment.
func (py *Payer) UnbookedOf(id htlc.PaymentID) ln.Msat { return py.payments[id].unbooked() }

func (p *payment) unbooked() ln.Msat {
	switch {
	case p == nil || p.Preimage == nil:
		return 0
	case p.Relay != nil && !p.Recorded:
		return p.spent() - p.Relay.In
	}
	return p.spent() - p.Booked
}
