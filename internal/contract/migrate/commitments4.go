package migrate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// Format 4 stored every update of a channel's commitments, signed or not: a row 'r' for the round, a row 'h' for
// each HTLC, and the peer's two per-commitment points in a row 'p'. Later formats store only what a restart keeps:
// the progress in 'g', each HTLC's addition in 'i' or 'j' and its end in 'k' or 'l', and the points with the
// revocations in 'v' that brought them.

const pointSize = 33

// splitCommitments4 rewrites all of those, given the row of the round.
func splitCommitments4(s group.Store, key, value []byte) error {
	var r round4
	var channel struct{ Opener bool }
	if err := errors.Join(codec.Unmarshal(value, &r), lenient.Unmarshal(s.Get(sibling(key, 'b')), &channel)); err != nil {
		return err
	}
	p := progress5{round4: r, points: bytes.Clone(s.Get(sibling(key, 'p')))}
	if len(p.points) != 2*pointSize {
		return errors.New("the channel lacks its peer's points")
	}
	signed := cut{own: r.latest.own, peer: r.held.peer}
	p.fees = slices.DeleteFunc(p.fees, func(f feeUpdate) bool { return f.seq >= *signed.log(channel.Opener) })
	for _, old := range rowsOf(s, sibling(key, 'h')) {
		var h htlc4
		if err := codec.Unmarshal(old.value, &h); err != nil {
			return err
		}
		h.signed = h.addSeq < *signed.log(!h.incoming)
		if !h.signed {
			*p.nextIDs.log(!h.incoming)--
		}
		h.store(s, key, signed)
		s.Delete(old.key)
	}
	for _, slot := range rowsOf(s, sibling(key, 'v')) {
		revoked, _ := binary.Uvarint(slot.value)
		if age := r.acked.number - revoked; age == 1 || age == 2 {
			s.Put(slot.key, append(slot.value, p.points[(2-age)*pointSize:][:pointSize]...))
		}
	}
	s.Put(sibling(key, 'g'), codec.Marshal(&p))
	s.Delete(sibling(key, 'p'))
	s.Delete(key)
	return nil
}

func rowsOf(s group.Store, prefix []byte) (rows []row) {
	s.Scan(prefix, nil, func(key, value []byte) bool {
		rows = append(rows, row{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	return rows
}

func numbers(w *codec.Walker, fields ...*uint64) {
	for _, field := range fields {
		codec.Number(w, field)
	}
}

// cut is a place in each side's log of updates.
type cut struct{ own, peer uint64 }

func (c *cut) log(ours bool) *uint64 {
	if ours {
		return &c.own
	}
	return &c.peer
}

type commitment struct {
	number uint64
	cut
}

type feeUpdate struct{ seq, rate uint64 }

func (f *feeUpdate) walk(w *codec.Walker) { numbers(w, &f.seq, &f.rate) }

type round4 struct {
	ours, rate          uint64
	fees                []feeUpdate
	nextIDs             cut
	held, acked, latest commitment
	revokedLast         bool
}

func (r *round4) Walk(w *codec.Walker) {
	var theirs uint64
	var logEnds cut
	var awaiting bool
	numbers(w, &r.ours, &theirs, &r.rate)
	codec.List(w, &r.fees, (*feeUpdate).walk)
	numbers(w, &logEnds.own, &logEnds.peer, &r.nextIDs.own, &r.nextIDs.peer)
	numbers(w, &r.held.number, &r.held.own, &r.held.peer, &r.acked.number, &r.acked.own, &r.acked.peer)
	r.latest = r.acked
	w.Flags(&awaiting)
	if awaiting {
		numbers(w, &r.latest.number, &r.latest.own, &r.latest.peer)
	}
	w.Flags(&r.revokedLast)
}

// progress5 writes a round whose unsigned updates have been taken out.
type progress5 struct {
	round4
	points []byte
}

func (p *progress5) Walk(w *codec.Walker) {
	awaiting, hasFees := p.latest.number != p.acked.number, len(p.fees) > 0
	w.Flags(&p.revokedLast, &awaiting, &hasFees)
	numbers(w, &p.ours, &p.rate, &p.held.number, &p.acked.number, &p.nextIDs.own, &p.nextIDs.peer)
	numbers(w, &p.held.own, &p.acked.peer, new(p.acked.own-p.held.own), new(p.held.peer-p.acked.peer))
	if awaiting {
		numbers(w, new(p.latest.own-p.acked.own), new(p.latest.peer-p.acked.peer))
	}
	if hasFees {
		codec.List(w, &p.fees, (*feeUpdate).walk)
	}
	if p.acked.number < 2 {
		w.Array(p.points)
	}
}

type htlc4 struct {
	incoming, removed, logged bool
	id, amount, expiry        uint64
	addSeq, since, removeSeq  uint64
	hash                      [32]byte
	origin, onion             []byte
	preimage                  *[32]byte
	outcome                   outcome
	// signed was not stored. It says that a signature covers the addition.
	signed bool
}

func (h *htlc4) Walk(w *codec.Walker) {
	w.Flags(&h.incoming)
	numbers(w, &h.id)
	h.walkAddition(w)
	walkPreimage(w, &h.preimage)
	w.Flags(&h.removed)
	if h.removed {
		h.outcome.walk(w)
		w.Flags(&h.logged)
		numbers(w, &h.removeSeq)
	}
}

func (h *htlc4) walkAddition(w *codec.Walker) {
	numbers(w, &h.amount)
	w.Array(h.hash[:])
	numbers(w, &h.expiry, &h.addSeq, &h.since)
	codec.Bytes(w, &h.origin)
	codec.Bytes(w, &h.onion)
}

// store writes what a restart keeps of the HTLC. The peer repeats its own unsigned updates, but never a preimage.
func (h *htlc4) store(s group.Store, key []byte, signed cut) {
	additionKind, endKind := byte('i'), byte('k')
	switch {
	case h.incoming && !h.signed:
		return
	case h.incoming:
		additionKind, endKind = 'j', 'l'
	case h.outcome.preimage == nil && (!h.logged || h.removeSeq >= signed.peer):
		h.removed, h.logged = false, false
	}
	s.Put(binary.AppendUvarint(sibling(key, additionKind), h.id), codec.Marshal((*addition5)(h)))
	if h.removed || h.preimage != nil {
		s.Put(binary.AppendUvarint(sibling(key, endKind), h.id), codec.Marshal((*end5)(h)))
	}
}

type addition5 htlc4

func (h *addition5) Walk(w *codec.Walker) {
	unset := new(bool)
	w.Flags(unset, unset, &h.signed, unset, new(!h.signed))
	if h.signed {
		(*htlc4)(h).walkAddition(w)
		return
	}
	numbers(w, &h.amount)
	w.Array(h.hash[:])
	numbers(w, &h.expiry)
	codec.Bytes(w, &h.origin)
}

type end5 htlc4

func (h *end5) Walk(w *codec.Walker) {
	paid, known := h.outcome.preimage != nil, h.preimage != nil
	w.Flags(&paid, &known, new(h.removed && !h.logged), &h.logged, &h.outcome.invoiced)
	if h.logged {
		numbers(w, &h.removeSeq)
	}
	if paid {
		w.Array(h.outcome.preimage[:])
		return
	}
	if h.removed {
		h.outcome.walk(w)
	}
	if known {
		walkPreimage(w, &h.preimage)
	}
}

type outcome struct {
	preimage          *[32]byte
	reason            []byte
	malformed         uint64
	onionHash         [32]byte
	failure           *[3]string
	onChain, invoiced bool
}

func (o *outcome) walk(w *codec.Walker) {
	walkPreimage(w, &o.preimage)
	codec.Bytes(w, &o.reason)
	numbers(w, &o.malformed)
	w.Sparse(&o.onionHash)
	if codec.Present(w, &o.failure) {
		for i := range o.failure {
			codec.Bytes(w, &o.failure[i])
		}
	}
	w.Flags(&o.onChain, &o.invoiced)
}

func walkPreimage(w *codec.Walker, preimage **[32]byte) {
	if codec.Present(w, preimage) {
		w.Array((*preimage)[:])
	}
}

// PastHTLC4 is a row of format 4's penalty history. There are too many to rewrite, so a channel reads them where they are.
type PastHTLC4 struct {
	Hash   [32]byte
	Expiry uint32
	// Since is the first commitment that could hold the HTLC.
	Since uint64
}

// Walk implements codec.Flat.
func (r *PastHTLC4) Walk(w *codec.Walker) {
	w.Array(r.Hash[:])
	codec.Number(w, &r.Expiry)
	codec.Number(w, &r.Since)
}
