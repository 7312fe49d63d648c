package mail

import (
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// A group that an override has taken back is sent some letters again, since its rows lack them. But slots that it had
// handed over were not taken back. If it relayed those letters to them, they would offer an HTLC twice.

// Mark says how far a group's slots have had the letters that From sent to Via, an earlier owner of theirs.
type Mark struct {
	Via  group.Index `cbor:"1,keyasint"`
	From group.Index `cbor:"2,keyasint,omitzero"`
	Next uint64      `cbor:"3,keyasint,omitzero"`
	// Era is Via's on that link. Within one, no letter is repeated.
	Era uint64 `cbor:"4,keyasint,omitzero"`
}

// MarkReader follows a group's marks while its slots are copied. The zero value has read none.
type MarkReader struct{ read map[group.Index]uint64 }

// Changes returns the marks that are new since the last call. Slots that have been handed over get no more letters
// here, so for those it returns only the stored marks: see KeepMarks.
func (r *MarkReader) Changes(b *Box, handedOver bool) (marks []*Mark) {
	if r.read == nil {
		r.read, marks = map[group.Index]uint64{}, group.All[Mark](b.env, []byte(keyspace.RelayMarks))
	}
	for _, l := range b.links {
		if l == nil || handedOver {
			continue
		}
		if m := b.mark(l); m.Next != r.read[l.peer] {
			r.read[l.peer], marks = m.Next, append(marks, m)
		}
	}
	return marks
}

// KeepMarks stores how far the group's slots have had their letters, as some are handed over. A second copy of their
// rows needs these marks. Later ones would cover letters that the rows have never had, and that are being relayed.
func (b *Box) KeepMarks() {
	for _, l := range b.links {
		if l != nil {
			b.Inherit([]*Mark{b.mark(l)})
		}
	}
}

// mark stops short of the letters that are held.
func (b *Box) mark(l *link) *Mark {
	m := &Mark{Via: b.env.Self(), From: l.peer, Next: l.expected, Era: l.past.era()}
	for _, held := range slices.Concat(b.held.released, b.held.waiting) {
		if held.Received.From == l.peer {
			m.Next = min(m.Next, held.Received.Number)
		}
	}
	return m
}

// repeated notes a relayed letter, and reports whether the slots may have had it before.
func (b *Box) repeated(via group.Index, late *relayed) bool {
	if first := late.Origin; first.Receiver == b.env.Self() && first.Era != b.touch(first.Author).past.era() {
		return true // It has come back from a target that lost the slots, and since our override its author has repeated it.
	}
	m := &Mark{Via: via, From: late.Received.From, Next: late.Received.Number + 1, Era: late.Era}
	if old := b.storedMark(m); old.Era != m.Era && old.Next >= m.Next {
		return true
	}
	b.env.Put(b.markKey(m), codec.Marshal(m))
	return false
}

// Inherit stores the marks of slots that are arriving.
func (b *Box) Inherit(marks []*Mark) {
	for _, m := range marks {
		if b.storedMark(m).Next < m.Next {
			b.env.Put(b.markKey(m), codec.Marshal(m))
		}
	}
}

func (b *Box) markKey(m *Mark) []byte {
	return binary.BigEndian.AppendUint16(b.key(keyspace.RelayMarks, m.Via), uint16(m.From))
}

// storedMark returns the zero value if there is none for that pair of groups.
func (b *Box) storedMark(like *Mark) (m Mark) {
	if data := b.env.Get(b.markKey(like)); data != nil {
		codec.StoredIn(data, &m)
	}
	return m
}
