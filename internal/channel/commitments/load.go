package commitments

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"harborlane.example/spliced/internal/codec"
)

// Read takes one record that Save wrote, with its key after the prefix. They must come in the order of their keys.
func (s *State) Read(key, value []byte) {
	switch kind := key[0]; kind {
	case ownAddKind, peerAddKind:
		h := &HTLC{Incoming: kind == peerAddKind}
		h.ID, _ = binary.Uvarint(key[1:])
		codec.StoredIn(value, &addReader{h, s.acked.cut})
		s.add(h)
	case ownEndKind, peerEndKind:
		id, _ := binary.Uvarint(key[1:])
		codec.StoredIn(value, (*endRecord)(s.Find(kind == peerEndKind, id)))
	case txidsKind:
		for _, id := range *codec.Stored[txidsRecord](value) {
			s.addSigs(Signatures{TxID: id})
		}
	case progressKind:
		r := &s.saved.progress
		codec.StoredIn(value, r)
		s.progress, s.fees, s.remote, s.saved.revoked = r.progress, r.fees, r.first, r.acked.number
	case sigsKind:
		for i, stored := range *codec.Stored[sigsRecord](value) {
			s.sigs[i].Sigs = stored.Sigs
		}
		s.saved.sigs = s.sigsEdition()
	case slotKind: // slots fill from the lowest
		r := codec.Stored[slotRecord](value)
		s.revocations.Slots = append(s.revocations.Slots, r.Slot)
		if p := s.pointAfter(r.Number); p != nil && s.saved.old == nil {
			*p = r.point
		}
	default:
		s.readFormat4(key, value)
	}
}

// Restore completes a State that was Read. The caller then repeats AddCandidate and Waive, and calls Rewind.
func (s *State) Restore(terms *Terms, host Host, current *Funding) {
	s.terms, s.host, s.funding = terms, host, current
	if s.saved.old != nil {
		s.migrate()
	}
	s.next, s.nextIDs, s.saved.next = s.signed(), s.signedIDs, s.signed()
	slices.SortFunc(s.htlcs, func(a, b *HTLC) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.addSeq, b.addSeq)) })
}

// StoredOnion returns an HTLC's onion, which the store keeps for as long as the HTLC is listed. get reads a key.
func (h *HTLC) StoredOnion(get func(key []byte) []byte, prefix []byte) []byte {
	if h.Onion != nil || h.saved.add != whole {
		return h.Onion
	}
	return codec.Stored[addRecord](get(h.key().append(prefix, ownAddKind))).Onion
}

// Compare returns an error unless a State that was restored from the store is the same as s in all
// that is stored. That must hold after every Save. It is slow, and for tests.
func (s *State) Compare(restored *State) error {
	if len(restored.saved.stale) > 0 {
		return fmt.Errorf("the deletion of its records %q", restored.saved.stale)
	}
	want, got := s.records(), restored.records()
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		if !bytes.Equal(want[key], got[key]) {
			return fmt.Errorf("its record %q", key)
		}
	}
	return nil
}

// records returns what Save would write to an empty store.
func (s *State) records() records {
	fresh := *s
	fresh.saved, fresh.htlcs = saved{}, nil
	for _, h := range s.htlcs {
		unsaved := *h
		unsaved.saved = savedHTLC{}
		fresh.htlcs = append(fresh.htlcs, &unsaved)
	}
	all := records{}
	fresh.Save(new(Writer), all, nil)
	return all
}

// records is a Store in memory.
type records map[string][]byte

func (r records) Put(key, value []byte)    { r[string(key)] = bytes.Clone(value) }
func (r records) Create(key, value []byte) { r.Put(key, value) }
func (r records) Delete(key []byte)        { delete(r, string(key)) }
