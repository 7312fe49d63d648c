package onchain

import "harborlane.example/spliced/internal/base/ln"

// InFlight adds up our offers that have had no outcome, and the part of Status.Pending that their outputs make.
func (c *Monitor) InFlight() (offered ln.Msat, pending ln.Sat) {
	for i, o := range c.htlcOutputs() {
		h, p := &c.snap.HTLCs[i], &c.state.HTLCs[i]
		if !h.Offered || p.Reported || p.Undecided {
			continue
		}
		offered += h.Amount
		if o != nil && o.SpentAt == 0 && c.path(o) != nil {
			pending += o.Amount
		}
	}
	return offered, pending
}
