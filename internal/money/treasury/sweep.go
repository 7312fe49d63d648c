package treasury

import "harborlane.example/spliced/internal/base/ln"

// MinSweep is the smallest part of a surplus that is worth a transaction.
const MinSweep ln.Sat = 500_000

// Sweep sends what a hub's wallet does not need to cold storage. It is off if Script is empty.
type Sweep struct {
	Script      []byte
	Above, Keep ln.Sat
}

// Surplus returns what to send, or zero. The fee comes out of what is kept.
func (s Sweep) Surplus(spendable ln.Sat) ln.Sat {
	if spendable <= s.Above {
		return 0
	}
	return spendable - s.Keep
}
