package channel

import (
	"iter"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// ViewHTLCs describes those of the channel's HTLCs that are wanted. One that was loaded from the store has no Since.
func (c *Channel) ViewHTLCs(r *op.ListHTLCs) iter.Seq[op.HTLC] {
	return func(yield func(op.HTLC) bool) {
		for _, h := range c.commits.HTLCs() {
			if r.Wants(c.Alias, h.Hash) && c.inFlight(h) && !yield(op.HTLC{
				Hash: h.Hash, Channel: c.Alias, Peer: c.Peer, Online: c.Online(), Incoming: h.Incoming,
				Amount: h.Amount, Expiry: h.Expiry, Status: c.htlcStatus(h), Since: h.AddedAt.Time(),
			}) {
				return
			}
		}
	}
}

// inFlight does not wait for the end of a close, which takes the whole delay of our balance.
func (c *Channel) inFlight(h *commitments.HTLC) bool {
	r := c.resolver()
	return !c.Closed() && (r == nil || !r.monitor.Ended(!h.Incoming, h.ID, c.env.Height))
}

func (c *Channel) htlcStatus(h *commitments.HTLC) op.HTLCStatus {
	switch {
	case !c.offChain():
		return op.HTLCOnChain
	case h.Preimage != nil:
		return op.HTLCSettling
	case h.Outcome() != nil:
		return op.HTLCFailing
	}
	return op.HTLCPending
}
