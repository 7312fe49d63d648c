package commitments

import (
	"math"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// Format is the set of rules by which a channel builds its commitments. Each includes those before it. A channel
// moves to a later one when both ends offer it, with no splice, and never moves back.
type Format uint8

// The formats. Their numbers are stored.
const (
	// Standard is BOLT 3 exactly.
	Standard Format = iota
	// Windowed gives every new HTLC a claim window.
	Windowed
	// Fixed moves each side's commitments to bolt3.FixedKeys, and allows bonded HTLCs.
	Fixed
	// Towered moves our own commitments on to bolt3.TowerKeys. It is for a peer that is no hub, since a hub has no tower.
	Towered
)

// FormatFor returns the latest format that a peer offers.
func FormatFor(peer *lnwire.Init) Format {
	switch {
	case !peer.Has(lnwire.ClaimWindow):
		return Standard
	case !peer.Has(lnwire.FixedKeys):
		return Windowed
	case !peer.Has(lnwire.TowerKeys) || peer.Coordinator:
		return Fixed
	}
	return Towered
}

// HasWindow reports whether the peer's new HTLCs must have a claim window. Those from before the channel took
// this format may lack one, so deadlines go by Add.Windowed.
func (f Format) HasWindow() bool { return f >= Windowed }

// Upgrade moves the channel to a format, unless it has a later one. inUse says that the peer may have signed
// HTLCs that have not reached us. It must repeat those as they were, with its next signature.
func (t *Terms) Upgrade(to Format, inUse bool) {
	if inUse && to.HasWindow() && !t.Format.HasWindow() {
		t.PlainBelow = math.MaxUint64
	}
	t.Format = max(t.Format, to)
}

// LacksWindow reports whether the peer has left out a window that it owes. A thief must not get to choose.
func (t *Terms) LacksWindow(h *HTLC) bool {
	return h.Incoming && !h.Windowed && t.Format.HasWindow() && h.ID >= t.PlainBelow
}
