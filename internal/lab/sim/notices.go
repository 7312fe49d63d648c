package sim

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// checkNotice judges a preimage that leaves ahead of the gate. It must be the preimage of an HTLC that the peer has offered here,
// which its payee, another node, has let out. The payer reports success on it, so one of the sender's groups must have made it durable.
func (k *link) checkNotice(e *end, m *lnwire.PreimageNotice) {
	k.count("preimage notices")
	hash := m.Preimage.Hash()
	if _, offered := e.other().offered[hash]; !offered && e.sound() && k.other.sound() {
		k.fail("%v sends a notice for HTLC %d, and its peer has offered none with that preimage", e, m.HTLC)
	}
	if p := k.byHash[hash]; p != nil && p.to != nil && p.to.node == k.node {
		k.fail("%v reveals its own preimage for %v ahead of the gate", e, p)
	}
	if !k.amnesiac && !slices.ContainsFunc(k.histories, func(h *history) bool { return h.hasLogged(m.Preimage[:]) }) {
		k.fail("%v sends a notice for HTLC %d, and could still lose its preimage", e, m.HTLC)
	}
	if !k.Init().Has(lnwire.PreimageNotices) {
		k.fail("%v sends a notice to a peer that takes none", e)
	}
}

// hasLogged reports whether a record that a majority of disks have flushed holds some bytes. The state
// cannot say so, since it advances only when the group's own leader acts.
func (h *history) hasLogged(data []byte) bool {
	for term, reached := range h.reached {
		for at := h.majority(term, *reached); at.index > 0; at = h.entries[at].before {
			if bytes.Contains(h.entries[at].record, data) {
				return true
			}
		}
	}
	return false
}
