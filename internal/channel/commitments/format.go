package commitments

import "harborlane.example/spliced/internal/lnwire"

// Format is the set of rules by which a channel builds its commitments. Each includes those before it. A channel
// moves to a later one when both ends offer it, with no splice, and never moves back.
type Format uint8

// The formats. Their numbers are stored.
const (
	// Standard is BOLT 3 exactly.
	Standard Format = iota
	// Windowed gives every new HTLC a claim window.
	Windowed
)

// FormatFor returns the latest format that a peer offers.
func FormatFor(peer *lnwire.Init) Format {
	if peer.Has(lnwire.ClaimWindow) {
		return Windowed
	}
	return Standard
}

// HasWindow reports whether the peer's new HTLCs must have a claim window. Those from before the channel took
// this format may lack one, so deadlines go by Add.Windowed.
func (f Format) HasWindow() bool { return f >= Windowed }
