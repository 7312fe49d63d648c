package commitments

import (
	"errors"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Store takes a State's records. It copies keys and values. Create is Put for a key that is absent.
type Store interface {
	Put(key, value []byte)
	Create(key, value []byte)
	Delete(key []byte)
}

// Writer is the memory in which records are made. States that save in turn can share one.
type Writer struct {
	store  Store
	prefix []byte
	walker codec.Walker
	slot   slotRecord
	sigs   sigsRecord
}

func (w *Writer) key(kind byte) []byte { return append(w.prefix, kind) }

func (w *Writer) put(key []byte, r codec.Flat)    { w.store.Put(key, w.walker.Flatten(r)) }
func (w *Writer) create(key []byte, r codec.Flat) { w.store.Create(key, w.walker.Flatten(r)) }

// saved is enough of what the store holds to tell what has changed. Each HTLC has its own part.
type saved struct {
	progress progressRecord
	// next is where the logs ended.
	next cut
	// revoked counts the revocations.
	revoked uint64
	sigs    sigsEdition
	// gone are the HTLCs that have records and are no longer listed.
	gone []goneHTLC
}

type savedHTLC struct {
	end end
	add addition
}

func (h *HTLC) saved() savedHTLC { return savedHTLC{h.savedEnd, h.savedAdd} }

// addition is how much the store has of an HTLC's addition.
type addition uint8

const (
	absent addition = iota
	originOnly
	whole
)

type goneHTLC struct {
	htlcKey
	ended bool
}

func (h *HTLC) key() htlcKey { return htlcKey{id: h.ID, incoming: h.Incoming} }

// erase is the one way in which HTLCs leave the list.
func (s *State) erase(match func(*HTLC) bool) {
	s.htlcs = slices.DeleteFunc(s.htlcs, func(h *HTLC) bool {
		if !match(h) {
			return false
		}
		s.countOutput(h, -1)
		if h.savedAdd != absent {
			s.saved.gone = append(s.saved.gone, goneHTLC{h.key(), h.savedEnd != end{}})
		}
		return true
	})
}

// lasting returns what a restart must find of an HTLC. It takes back every update that no signature covers,
// so of those only what nobody would tell us again is kept: a preimage, whom we owe an answer for an offer,
// and the outcome that we were given to send. That has its place in the log at once, so that signing rewrites nothing.
func (h *HTLC) lasting(signed cut) savedHTLC {
	if h.Incoming && !h.addedBy(signed) {
		return savedHTLC{}
	}
	e := end{seq: h.removeSeq, removal: h.removal, paid: h.fulfilled, known: h.Preimage != nil}
	if !h.Incoming && !e.paid && !h.removedBy(signed) {
		e.seq, e.removal = 0, notRemoved
	}
	// A disconnection rewrites nothing that a restart would take back in the same way, or it could make one very large record.
	if stored := h.savedEnd; stored.removal == logged && e == h.rewound(stored, signed) {
		e = stored
	}
	if !h.addedBy(signed) {
		return savedHTLC{add: originOnly, end: e}
	}
	return savedHTLC{add: whole, end: e}
}

// rewound returns what Rewind makes of an end that is in the log.
func (h *HTLC) rewound(e end, signed cut) end {
	switch {
	case h.Incoming && e.seq >= signed.own:
		e.seq, e.removal = 0, decided
	case !h.Incoming && e.seq >= signed.peer:
		e = end{known: e.known}
	}
	return e
}

func (s *State) firstPoints() (first points) {
	if s.acked.number < 2 {
		first = s.remote
	}
	return first
}

func (s *State) progressChanged() bool {
	was := &s.saved.progress
	// A fee update is signed or folded only with other progress.
	return was.progress != s.progress || was.first != s.firstPoints()
}

// Changed reports whether there has been an update, a resolution, a signature or a revocation since the last Save.
func (s *State) Changed() bool {
	signed := s.signed()
	return s.next != s.saved.next || s.progressChanged() || len(s.saved.gone) > 0 ||
		slices.ContainsFunc(s.htlcs, func(h *HTLC) bool { return h.lasting(signed) != h.saved() })
}

// Save writes what has changed, under keys that go on from prefix with a letter from 'g' to 'v'. It
// may use the spare capacity of prefix.
func (s *State) Save(w *Writer, store Store, prefix []byte) {
	if s.Checking() {
		panic(errors.New("a channel is saved while its signatures are checked"))
	}
	w.store, w.prefix = store, prefix
	s.saved.next = s.next
	s.saveHTLCs(w)
	s.saveProgress(w)
}

// saveProgress writes the progress with the signatures if those are new, or else with a new revocation, or else
// by itself. Signatures always bring it, since those that they replace may have had the newest.
func (s *State) saveProgress(w *Writer) {
	was := &s.saved
	moved, stepped := s.progressChanged(), s.step() > was.progress.step()
	signed, revoked := was.sigs != s.sigsEdition(), was.revoked != s.acked.number
	if moved {
		was.progress = progressRecord{progress: s.progress, fees: s.feesBy(s.signed()), first: s.firstPoints()}
	}
	rides := stepped && (signed || revoked)
	if moved && !rides {
		w.put(w.key(progressKind), &was.progress)
	}
	if signed {
		s.saveSigs(w)
	}
	if revoked {
		s.saveRevocations(w, !signed)
	}
}

func (s *State) saveHTLCs(w *Writer) {
	// Deletions come first, because an id that was taken back is used again.
	for _, h := range s.saved.gone {
		w.store.Delete(h.append(w.prefix, ownAddKind))
		if h.ended {
			w.store.Delete(h.append(w.prefix, ownEndKind))
		}
	}
	s.saved.gone = s.saved.gone[:0]
	if s.saved.gone == nil {
		s.saved.gone = s.room.gone[:0]
	}
	signed := s.signed()
	for _, h := range s.htlcs {
		was, now := h.saved(), h.lasting(signed)
		if was == now && h.Onion == nil {
			continue
		}
		h.savedEnd, h.savedAdd = now.end, now.add
		switch was.add {
		case h.savedAdd:
		case absent:
			w.create(h.key().append(w.prefix, ownAddKind), (*addRecord)(h))
		default:
			w.put(h.key().append(w.prefix, ownAddKind), (*addRecord)(h))
		}
		if h.addedBy(s.acked.cut) {
			h.Onion = nil // it will not be sent or passed on again
		}
		switch {
		case h.savedEnd == was.end:
		case was.end == end{}:
			w.create(h.key().append(w.prefix, ownEndKind), (*endRecord)(h))
		case h.savedEnd == end{}:
			w.store.Delete(h.key().append(w.prefix, ownEndKind))
		default:
			w.put(h.key().append(w.prefix, ownEndKind), (*endRecord)(h))
		}
	}
}

// sigsEdition differs for any two lists of the peer's signatures that a State has had. Comparing the
// lists would cost each Save several cache misses.
type sigsEdition struct {
	number uint64
	// fundings counts the changes to which fundings they are on.
	fundings uint64
}

func (s *State) sigsEdition() sigsEdition { return sigsEdition{s.held.number, s.sigFundings} }

func (s *State) saveSigs(w *Writer) {
	was := &s.saved
	if was.sigs.fundings != s.sigFundings {
		var txids txidsRecord
		for i := range s.sigs {
			txids = append(txids, s.sigs[i].TxID)
		}
		w.put(w.key(txidsKind), &txids)
	}
	w.sigs = sigsRecord{list: s.sigs, rider: &was.progress}
	w.put(w.key(sigsKind), &w.sigs)
	was.sigs = s.sigsEdition()
}

func (s *State) saveRevocations(w *Writer, withProgress bool) {
	for i := range s.revocations.Slots {
		slot := &s.revocations.Slots[i]
		if slot.Number < s.saved.revoked {
			continue
		}
		w.slot = slotRecord{Slot: *slot}
		if withProgress && slot.Number+1 == s.acked.number {
			w.slot.rider = &s.saved.progress
		}
		if p := s.pointAfter(slot.Number); p != nil {
			w.slot.point = *p
		}
		w.put(append(w.key(slotKind), byte(i)), &w.slot)
	}
	s.saved.revoked = s.acked.number
}

// pointAfter returns where the point is kept that came with a revocation, or nil if it is no longer needed.
func (s *State) pointAfter(revoked uint64) *curve.Point {
	switch s.acked.number - revoked {
	case 1:
		return &s.remote.next
	case 2:
		return &s.remote.current
	}
	return nil
}
