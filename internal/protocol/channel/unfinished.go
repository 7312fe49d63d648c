package channel

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
)

// Unfinished describes the HTLC that most needs a channel's peer to be running.
type Unfinished struct {
	Hash   ln.Hash
	Amount ln.Msat
	Expiry uint32
	// Threatens says that it may yet close the channel, and Left in how many blocks. That is 0 or less from its
	// last block until the close, which a grace period can put off.
	Threatens bool
	Left      int32
	// Settled says that we have the preimage of every HTLC.
	Settled bool
	// RestsUntil, if set, is how long both ends have agreed to leave settled HTLCs where they are.
	RestsUntil time.Time
}

// HasHTLCs reports whether any payment has yet to be finished off chain.
func (c *Channel) HasHTLCs() bool { return c.isOpen() && len(c.commits.HTLCs()) > 0 }

// Arriving reports whether an HTLC of the peer's still needs its signature or its revocation.
func (c *Channel) Arriving() bool { return c.isOpen() && c.commits.Arriving() }

// PaymentsChanged reports whether the channel's payments have changed since the last Save.
func (c *Channel) PaymentsChanged() bool { return c.commits.Changed() }

// NeedsPeer reports whether a payment waits for the peer: an HTLC, or an offer that is doubted until it connects.
func (c *Channel) NeedsPeer() bool {
	return c.HasHTLCs() || c.isOpen() && len(c.Doubts.Offers) > 0
}

// Unfinished is for a channel that NeedsPeer.
func (c *Channel) Unfinished() Unfinished {
	if len(c.commits.HTLCs()) == 0 {
		o := c.Doubts.Offers[0]
		return Unfinished{Hash: o.Hash, Amount: o.Amount, Expiry: o.Expiry}
	}
	first, least, threatens, settled := c.commits.HTLCs()[0], int64(0), false, true
	for _, h := range c.commits.HTLCs() {
		settled = settled && h.Preimage != nil
		left := c.env.BlocksLeft(h)
		if h.Incoming && h.Preimage != nil {
			left -= deadlines.ClaimAhead + deadlines.SpliceLead
		}
		mayClose := left > 0 || c.watch.Overdue(h) || !h.Incoming && h.Preimage == nil
		if mayClose && (!threatens || left < least) {
			first, least, threatens = h, left, true
		}
	}
	return Unfinished{
		Hash: first.Hash, Amount: first.Amount, Expiry: first.Expiry, Threatens: threatens, Left: int32(least),
		Settled: settled, RestsUntil: c.pacer.RestsUntil(),
	}
}

// RegretsStaying reports whether the peer may be holding a signature back by our leave, when that no longer suits us.
// The channel must then be advanced.
func (c *Channel) RegretsStaying() bool {
	return c.Online() && c.HasHTLCs() && c.pacer.RegretsStaying()
}
