package commitments

import (
	"bytes"
	"fmt"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
)

// Format 4 had these records in place of the additions, ends and progress, and no points in its slots.
// The first Save replaces them.
const (
	oldHTLCKind   = 'h'
	oldPointsKind = 'p'
	oldRoundKind  = 'r'
)

// format4 is what such records hold that a State does not.
type format4 struct {
	// nextIDs counts HTLCs that no signature covers too.
	nextIDs cut
}

func (s *State) readFormat4(key, value []byte) {
	s.saved.stale = append(s.saved.stale, bytes.Clone(key))
	switch key[0] {
	case oldHTLCKind:
		s.htlcs = append(s.htlcs, (*HTLC)(codec.Stored[oldHTLC](value)))
	case oldPointsKind:
		codec.StoredIn(value, &s.remote)
	case oldRoundKind:
		r := codec.Stored[oldRound](value)
		s.progress, s.fees, s.saved.old = r.progress, r.fees, &r.format4
	default:
		panic(fmt.Sprintf("stored record %q is of no known kind", key))
	}
}

func (s *State) migrate() {
	s.signedIDs = s.saved.old.nextIDs
	for _, h := range s.htlcs {
		switch {
		case h.addedBy(s.signed()):
		case h.Incoming:
			s.signedIDs.peer--
		default:
			s.signedIDs.own--
		}
	}
	s.saved.old, s.saved.revoked = nil, s.acked.number-min(s.acked.number, 2)
}

type oldRound struct {
	progress
	fees []feeUpdate
	format4
}

func (r *oldRound) Walk(w *codec.Walker) {
	walkCommitment := func(c *commitment) {
		codec.Number(w, &c.number)
		c.cut.Walk(w)
	}
	codec.Number(w, &r.ours)
	codec.Number(w, new(ln.Msat)) // the peer's balance
	codec.Number(w, &r.rate)
	codec.List(w, &r.fees, (*feeUpdate).Walk)
	new(cut).Walk(w) // the end of the logs
	r.nextIDs.Walk(w)
	walkCommitment(&r.held)
	walkCommitment(&r.acked)
	r.latest = r.acked
	var awaiting bool
	w.Flags(&awaiting)
	if awaiting {
		walkCommitment(&r.latest)
	}
	w.Flags(&r.revokedLast)
}

type oldHTLC HTLC

func (h *oldHTLC) Walk(w *codec.Walker) {
	var success, timeout, removed, isLogged bool
	w.Flags(&h.Incoming, &success, &timeout)
	(*addRecord)(h).walkFees(w, success, timeout)
	codec.Number(w, &h.ID)
	(*addRecord)(h).walkTerms(w)
	codec.Bytes(w, &h.Origin)
	codec.Bytes(w, &h.Onion)
	if codec.Present(w, &h.Preimage) {
		w.Array(h.Preimage[:])
	}
	w.Flags(&removed)
	if !removed {
		return
	}
	h.outcome.Walk(w)
	w.Flags(&isLogged)
	codec.Number(w, &h.removeSeq)
	h.removal = logged
	if !isLogged {
		h.removal, h.removeSeq = decided, 0
	}
}
