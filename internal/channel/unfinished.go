package channel

import "harborlane.example/spliced/internal/ln"

// Unfinished describes the HTLC that most needs a channel's peer to be running.
type Unfinished struct {
	Hash   ln.Hash
	Amount ln.Msat
	Expiry uint32
	// Left is how many blocks may pass before it could close the channel, or 0 if none is that far off.
	Left int32
	// Settled says that we have the preimage of every HTLC.
	Settled bool
}

// HasHTLCs reports whether any payment has yet to be finished off chain.
func (c *Channel) HasHTLCs() bool { return c.Stage == active && len(c.commits.HTLCs()) > 0 }

// Stirred reports whether the channel's payments or its connection have changed since the last Save.
func (c *Channel) Stirred() bool { return c.unsaved.view || c.commits.Changed() || c.slowChanged() }

// Unfinished is for a channel that HasHTLCs.
func (c *Channel) Unfinished() Unfinished {
	first, least, settled := c.commits.HTLCs()[0], int64(0), true
	for _, h := range c.commits.HTLCs() {
		settled = settled && h.Preimage != nil
		left := c.blocksLeft(h)
		if h.Incoming && h.Preimage != nil {
			left -= claimAhead + spliceLead
		}
		// From its last block until the close, which a Hearing can put off, each block may be the peer's last chance.
		if left > 0 || c.overdue(h) || !h.Incoming && h.Preimage == nil {
			left = max(left, 2)
		}
		if left > 0 && (least == 0 || left < least) {
			first, least = h, left
		}
	}
	return Unfinished{Hash: first.Hash, Amount: first.Amount, Expiry: first.Expiry, Left: int32(least), Settled: settled}
}
