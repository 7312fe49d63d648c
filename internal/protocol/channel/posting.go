package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// post enters an open channel in the ledger, once its first funding is final and so its Start can no longer change.
func (o *opening) post() {
	if c := o.c; !o.Posted && o.Height != 0 && !o.Unconfirmed() {
		o.Posted = true
		c.raise(&events.Funded{Channel: c.Alias, Peer: c.Peer, Opener: c.Opener, Start: o.Start, PostedAt: c.env.Date()})
	}
}

// PostedBalance returns our share as the export counts it. It reports whether that is all the export needs, because
// the ledger has the channel's opening, and no splice or close of it can be in a block.
func PostedBalance(c *Channel) (balance ln.Msat, posted bool) {
	return c.booked(), c.isOpen() && c.Opening.Posted && c.Splicer.CandidateCount() == 0 && !c.Closing.Wanted
}

// AwaitedAmount returns the amount of an incoming HTLC whose preimage would change the books, or else zero.
func AwaitedAmount(c *Channel, id uint64) ln.Msat {
	for _, givenBack := range c.Risks {
		if givenBack.HTLC == id {
			return givenBack.Amount
		}
	}
	if h := c.commits.Find(true, id); h != nil && c.commits.Committed(h) && !h.RemovalSent() && (h.Outcome() == nil || h.Outcome().Preimage == nil) {
		return h.Amount
	}
	return 0
}
