package payer

import "harborlane.example/spliced/internal/ln"

// Unbooked returns by how much the node's balances fall short of its books, for the payments that have a preimage and
// parts still open. A payment of ours is booked whole at the first preimage, and a relay only after its last part.
func (py *Payer) Unbooked() (sum ln.Msat) {
	for _, p := range py.payments {
		switch {
		case p.Preimage == nil:
		case p.Relay != nil && !p.Recorded:
			sum += p.spent() - p.Relay.In
		default:
			sum += p.spent() - p.Booked
		}
	}
	return sum
}
