package channel

import "harborlane.example/spliced/internal/base/ln"

// WithinWindow reports whether an expired incoming HTLC can still be collected, by its claim window.
func WithinWindow(c *Channel, id uint64) bool {
	h, r := c.commits.Find(true, id), c.resolver()
	return h != nil && h.Windowed && c.commits.LetIn(h) && (r == nil || r.monitor.MayYetClaim(id))
}

// ConcedeLate counts an offer as paid, because its incoming HTLC is WithinWindow.
func ConcedeLate(c *Channel, id uint64, preimage ln.Preimage) {
	if r := c.resolver(); r != nil {
		r.monitor.ConcedeLate(id, preimage)
	}
}
