package channel

import (
	"crypto/sha256"
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// concealed returns the failure that a payer may see. In a blinded path all failures must look the same, or a payer could
// find the recipient by probing. Every failure of an incoming HTLC passes here, whatever its cause and whichever leader took
// the HTLC. One that was loaded has its onion peeled again, so nothing is stored to mark it.
func (c *Channel) concealed(h *commitments.HTLC, failure Outcome) Outcome {
	if h.Unblinded {
		return failure
	}
	packet := h.StoredOnion(c.env.Store.Get, c.prefix(keyspace.Channels))
	if h.PathKey != nil {
		return Outcome{Malformed: uint16(onion.InvalidBlinding), OnionHash: sha256.Sum256(packet)}
	}
	if reason := onion.IntroductionFailure(c.env.Curve, c.env.Ring.NodeKey(), packet, h.Hash); reason != nil {
		c.delayFailure(h)
		return Outcome{Reason: reason}
	}
	return failure
}

// maxFailureDelay blurs how long a failure took, which would show how far along the path it arose.
const maxFailureDelay = time.Second

// delayedFailure is not stored. A new leader sends the failure at once, after a longer wait than any here.
type delayedFailure struct {
	id    uint64
	until time.Time
}

func (c *Channel) delayFailure(h *commitments.HTLC) {
	if h.Outcome() == nil {
		h.Delayed = true
		c.delayed = append(c.delayed, delayedFailure{h.ID, c.env.Now.Add(time.Duration(c.env.Rand.Uint64() % uint64(maxFailureDelay)))})
	}
}

// releaseFailures lets those go whose time has come, even if the clock has been set back. It returns the time of the next.
func (c *Channel) releaseFailures() (next time.Time) {
	c.delayed = slices.DeleteFunc(c.delayed, func(d delayedFailure) bool {
		if left := d.until.Sub(c.env.Now); left > 0 && left <= maxFailureDelay {
			next = group.Sooner(next, d.until)
			return false
		}
		if h := c.commits.Find(true, d.id); h != nil {
			h.Delayed = false
		}
		return true
	})
	return next
}

// Introduce notes that the onion of an incoming HTLC begins a blinded path here.
func Introduce(c *Channel, id uint64) {
	if h := c.commits.Find(true, id); h != nil {
		h.Unblinded = false
	}
}
