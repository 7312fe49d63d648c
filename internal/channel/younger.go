package channel

import (
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/onchain"
)

// youngerID, plus the index of its output, is the id that the switch knows such an incoming HTLC by.
const youngerID = 1 << 63

func (r *resolver) passYounger(act *onchain.Result) {
	c := r.c
	for i := range act.PaidOut {
		c.raise((*events.PaidOut)(&act.PaidOut[i]))
	}
	for _, y := range act.Younger {
		c.raise(&events.FoundPayer{ID: youngerID + uint64(y.Index), Hash: y.Hash, Amount: y.Amount})
	}
	for i := range act.Timeouts {
		c.raise((*events.TimedOut)(&act.Timeouts[i]))
	}
	if act.Missed != 0 {
		r.Shortfalls = append(r.Shortfalls, shortfall{Height: act.Status.Height, Amount: act.Missed.Msat(), Unrecorded: c.Recovers()})
	}
	if act.Missed > 0 {
		c.Lately.prolong(&c.env.Node)
	}
}

// lostRecords is onchain.View.Stale.
func (r *resolver) lostRecords() bool {
	c := r.c
	return c.Guard.RolledBack() || c.Recovers() && (c.env.FromSeed || c.env.Trust.Rollbacks > 0)
}
