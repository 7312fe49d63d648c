package mail

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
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

// Changes returns the marks that are new since the last call.
func (r *MarkReader) Changes(b *Box) (marks []*Mark) {
	if r.read == nil {
		r.read, marks = map[group.Index]uint64{}, group.All[Mark](b.env, []byte(keyspace.RelayMarks))
	}
	for _, l := range b.links {
		if l != nil && l.expected != r.read[l.peer] {
			r.read[l.peer] = l.expected
			marks = append(marks, &Mark{Via: b.env.Self(), From: l.peer, Next: l.expected, Era: l.past.era()})
		}
	}
	return marks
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
