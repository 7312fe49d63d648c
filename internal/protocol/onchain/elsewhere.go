package onchain

import "slices"

// ClaimedElsewhere reports whether a received HTLC has been claimed with a preimage that this state never accepted. Only
// another device with our seed can have done that.
func (c *Monitor) ClaimedElsewhere(id uint64) bool {
	i := slices.IndexFunc(c.snap.HTLCs, func(h HTLC) bool { return !h.Offered && h.ID == id })
	if i < 0 || c.state.HTLCs[i].Preimage != nil {
		return false
	}
	o := c.htlcOutputs()[i]
	return o != nil && o.SpentAt != 0 && !o.TimedOut
}
