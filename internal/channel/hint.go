package channel

import (
	"slices"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// ClaimEarly settles an incoming HTLC ahead of the switch's word, if it is plainly waiting for that.
// Whatever has gone further is left to the word, which settles the books too.
func (c *Channel) ClaimEarly(id uint64, preimage *ln.Preimage) {
	if h := c.commits.Find(true, id); c.Stage == active && h != nil && h.Outcome() == nil {
		c.Resolve(id, Outcome{Preimage: preimage})
	}
}

// Claimed reports whether ClaimEarly has settled an HTLC that has yet to get the switch's word. Nothing else
// ends such an HTLC without leaving a risk. The hash is zero if the HTLC is gone.
func (c *Channel) Claimed(id uint64) (hash ln.Hash, claimed bool) {
	if h := c.commits.Find(true, id); h != nil {
		return h.Hash, h.Outcome() != nil && h.Outcome().Preimage != nil
	}
	return hash, !slices.ContainsFunc(c.Risks, func(l *op.Loss) bool { return l.HTLC == id })
}
