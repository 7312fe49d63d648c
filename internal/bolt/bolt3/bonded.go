package bolt3

// A second stage only keeps a cheat from taking the HTLCs of a revoked commitment. A payee whose reserve is worth more
// than those gains nothing by that, so it may claim them from its own commitment with no signature of the offerer's.
// See docs/internals/protocol.md.

// HasSecondStage reports whether the commitment's owner spends the HTLC by an HTLC transaction, which the other side signs.
func (h *HTLC) HasSecondStage() bool {
	if h.Offered {
		return !h.Delayed()
	}
	return !h.Bonded
}

// ReceivedKinds returns a received HTLC with each script that it could have: plain, windowed and bonded.
func (h HTLC) ReceivedKinds() [3]HTLC {
	all := [3]HTLC{h, h, h}
	for i := range all {
		all[i].Windowed, all[i].Bonded = i > 0, i > 1
	}
	return all
}
