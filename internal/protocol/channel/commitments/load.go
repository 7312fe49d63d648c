package commitments

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/htlc"
)

// Read takes one record that Save wrote, with its key after the prefix. They must come in the order of their keys.
func (s *State) Read(key, value []byte) {
	switch kind := key[0]; kind {
	case ownAddKind, peerAddKind:
		h := &HTLC{Incoming: kind == peerAddKind}
		h.ID, _ = binary.Uvarint(key[1:])
		codec.StoredIn(value, (*addReader)(h))
		s.add(h)
	case ownEndKind, peerEndKind:
		id, _ := binary.Uvarint(key[1:])
		h := s.Find(kind == peerEndKind, id)
		codec.StoredIn(value, (*endRecord)(h))
		h.savedEnd.uncut = len(value) > 2*htlc.MaxReason
	case txidsKind:
		for _, id := range *codec.Stored[txidsRecord](value) {
			s.addSigs(Signatures{TxID: id})
		}
	case progressKind:
		codec.StoredIn(value, &s.saved.progress)
	case sigsKind:
		r := codec.Stored[sigsRecord](value)
		for i := range r.list {
			s.sigs[i].Sigs = r.list[i].Sigs
		}
		s.readRider(r.rider)
	case slotKind:
		s.readSlot(value)
	default:
		panic(fmt.Sprintf("stored record %q is of no known kind", key))
	}
}

// readRider keeps the newest progress. At the same step that is the one with a key of its own, which is read first.
func (s *State) readRider(r *progressRecord) {
	if r != nil && r.step() > s.saved.progress.step() {
		s.saved.progress = *r
	}
}

// readSlot keeps the points that came with the two newest revocations.
func (s *State) readSlot(value []byte) {
	r := &slotRecord{staleBelow: s.saved.revoked}
	codec.StoredIn(value, r)
	s.revocations.Slots = append(s.revocations.Slots, r.Slot) // slots fill from the lowest
	s.readRider(r.rider)
	switch {
	case r.Number >= s.saved.revoked:
		s.remote, s.saved.revoked = points{current: s.remote.next, next: r.point}, r.Number+1
	case r.Number+2 == s.saved.revoked:
		s.remote.current = r.point
	}
}

// Restore completes a State that was Read, and gets the few onions that it may yet pass on. The caller then
// repeats AddCandidate and Waive, and calls Rewind.
func (s *State) Restore(terms *Terms, host Host, current *Funding, get func(key []byte) []byte, prefix []byte) {
	s.terms, s.host, s.funding = terms, host, current
	r := &s.saved.progress
	s.progress, s.fees = r.progress, r.fees
	if r.acked.number < 2 {
		s.remote = r.first
	}
	s.next, s.nextIDs, s.saved.next, s.saved.sigs = s.signed(), s.signedIDs, s.signed(), s.sigsEdition()
	slices.SortFunc(s.htlcs, func(a, b *HTLC) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.addSeq, b.addSeq)) })
	for _, h := range s.htlcs {
		s.countOutput(h, 1)
		if !h.addedBy(s.acked.cut) {
			h.Onion = h.StoredOnion(get, prefix)
		}
	}
}

// StoredOnion returns an HTLC's onion, which the store keeps for as long as the HTLC is listed. get reads a key.
func (h *HTLC) StoredOnion(get func(key []byte) []byte, prefix []byte) []byte {
	if h.Onion != nil || h.savedAdd != whole {
		return h.Onion
	}
	return codec.Stored[addRecord](get(h.key().append(prefix, ownAddKind))).Onion
}

// Compare returns an error unless a State that was restored from the store is the same as s in all
// that is stored. That must hold after every Save. It is slow, and for tests.
func (s *State) Compare(restored *State) error {
	want, got := s.records(), restored.records()
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		if !bytes.Equal(want[key], got[key]) {
			return fmt.Errorf("its record %q", key)
		}
	}
	return nil
}

// records returns what Save would write to an empty store, less the places of removals that no signature covers.
func (s *State) records() records {
	fresh := *s
	fresh.saved, fresh.htlcs = saved{}, nil
	for _, h := range s.htlcs {
		unsaved := *h
		unsaved.savedEnd, unsaved.savedAdd = end{}, absent
		fresh.htlcs = append(fresh.htlcs, &unsaved)
	}
	fresh.rewindRemovals()
	all := records{}
	fresh.Save(new(Writer), all, nil)
	return all
}

// records is a Store in memory.
type records map[string][]byte

func (r records) Put(key, value []byte)    { r[string(key)] = bytes.Clone(value) }
func (r records) Create(key, value []byte) { r.Put(key, value) }
func (r records) Delete(key []byte)        { delete(r, string(key)) }
