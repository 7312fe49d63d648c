package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/chain"
)

// Collected reports whether the chain, read up to a height, shows that a received HTLC can no longer be taken back.
func (c *Monitor) Collected(id uint64, height int32) bool {
	i, o := c.htlcAndOutput(false, id)
	switch {
	case !finalAt(c.state.Close.Height, height) || i >= 0 && c.resolution(i).Lost > 0:
		return false
	case o != nil:
		return finalAt(o.SpentAt, height) && (!o.TimedOut || c.state.Close.Kind == Revoked)
	}
	// With no output it has gone to the miners, unless the commitment has it in our balance.
	return i < 0 || c.state.HTLCs[i].Preimage != nil && !(&pass{Monitor: c}).closedWith(i)
}

// Claimable reports whether a received HTLC has an unspent output, or may yet get one.
func (c *Monitor) Claimable(id uint64) bool {
	_, o := c.htlcAndOutput(false, id)
	return c.state.Close.Kind == Unspent || o != nil && o.SpentAt == 0
}

// Decided is as Collected, for an offered HTLC, which must have come back to us or have been claimed before some block.
// A claim is too late in any block once we have given the HTLC up, and refunded its payer.
func (c *Monitor) Decided(id uint64, before, height int32) bool {
	i, o := c.htlcAndOutput(true, id)
	switch {
	case i < 0 || c.snap.HTLCs[i].Preimage != nil:
		return true
	case o != nil:
		return finalAt(o.SpentAt, height) && (o.TimedOut || o.SpentAt < before && c.state.HTLCs[i].Preimage != nil) && c.resolution(i).Lost <= 0
	}
	return finalAt(c.state.Close.Height, height) && (c.state.HTLCs[i].Preimage != nil || !(&pass{Monitor: c}).closedWith(i))
}

// Ended reports whether the chain, read up to a height, has had the last word on an HTLC, whoever has its money.
func (c *Monitor) Ended(offered bool, id uint64, height int32) bool {
	_, o := c.htlcAndOutput(offered, id)
	return finalAt(c.state.Close.Height, height) && (o == nil || finalAt(o.SpentAt, height))
}

func finalAt(mined, height int32) bool { return chain.Depth(mined, height) >= chain.FinalDepth }

// htlcAndOutput returns an HTLC's index in the snapshot, or -1, and its output in the close, or nil.
func (c *Monitor) htlcAndOutput(offered bool, id uint64) (int, *output) {
	i := slices.IndexFunc(c.snap.HTLCs, func(h HTLC) bool { return h.Offered == offered && h.ID == id })
	for at := range c.state.Outputs {
		if o := &c.state.Outputs[at]; i >= 0 && o.HTLC == i {
			return i, o
		}
	}
	return i, nil
}
