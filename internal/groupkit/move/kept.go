package move

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/mail"
)

// A target that is restored from before a move has none of the moved rows. So the source stores all that it sends under
// keyspace.KeptRows too, and keeps that for a while. salvage.go has the target's side.

const keepFor = 30 * 24 * time.Hour

// kept is the source's copy of the rows that it has handed over.
type kept struct {
	// Copy is random.
	Copy uint64 `cbor:"1,keyasint"`
	// Claim is the one that the handover gave the target, and Epoch the source's when the move ended.
	Claim claim     `cbor:"2,keyasint"`
	Epoch epoch     `cbor:"3,keyasint,omitzero"`
	Until time.Time `cbor:"4,keyasint"`
	// Format is the rows'. No migration rewrites them.
	Format format.Number `cbor:"5,keyasint"`
}

func keptPrefix(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.KeptRows), number)
}

// copyOf returns the number of the copy that a key belongs to, or zero.
func copyOf(key []byte) uint64 {
	if rest, ok := bytes.CutPrefix(key, []byte(keyspace.KeptRows)); ok {
		return binary.BigEndian.Uint64(rest)
	}
	return 0
}

// keeps reports whether a copy is being made, or has yet to expire.
func (p *placement) keeps(number uint64) bool {
	return number != 0 && (p.Out != nil && p.Out.Copy == number || slices.ContainsFunc(p.Kept, func(k kept) bool { return k.Copy == number }))
}

// offered lists the copies that another group could load.
func (p *placement) offered() []kept {
	return slices.DeleteFunc(slices.Clone(p.Kept), func(k kept) bool { return k.Format != format.Active() })
}

// keepRows stores the rows that are about to be sent. A second copy has none that are new.
func (s *source) keepRows() {
	if s.Out.Copy == 0 || s.Out.handedOver() {
		return
	}
	for _, r := range s.rows {
		if key := append(keptPrefix(s.Out.Copy), r.Key...); len(r.Value) == 0 {
			s.env.Delete(key)
		} else {
			s.env.Put(key, r.Value)
		}
	}
}

// keepCopy comes as a move ends well.
func (s *source) keepCopy() {
	if out := s.Out; out.Copy != 0 {
		s.Kept = append(s.Kept, kept{Copy: out.Copy, Claim: out.claim(), Epoch: s.epoch(), Until: s.env.Now().Add(keepFor), Format: format.Active()})
	}
}

// dropDeparture ends the source's part in a move that has not come about.
func (m *member) dropDeparture() {
	if m.Out != nil && m.Out.Copy != 0 {
		m.startSweep()
	}
	m.Out = nil
}

// expireCopies returns when it is next due, or the zero time.
func (m *member) expireCopies() (wake time.Time) {
	m.Kept = slices.DeleteFunc(m.Kept, func(k kept) bool {
		if m.env.Now().Before(k.Until) {
			wake = group.Sooner(wake, k.Until)
			return false
		}
		m.startSweep()
		return true
	})
	return wake
}

// lend answers with the next chunk of a copy.
func (m *member) lend(to group.Index, f *fetch) {
	chunk := &fetched{Fetch: *f, Gone: !m.keeps(f.Copy)}
	if !chunk.Gone {
		prefix, left, size := keptPrefix(f.Copy), cmp.Or(m.ChunkKeys, chunkKeys), 0
		m.env.Scan(prefix, slices.Concat(prefix, f.From), func(key, value []byte) bool {
			if key = key[len(prefix):]; left == 0 || size >= chunkBytes {
				chunk.Next = bytes.Clone(key)
				return false
			}
			if left--; travels(key, f.Slots, m.dir) {
				chunk.Rows, size = append(chunk.Rows, row{Key: bytes.Clone(key), Value: bytes.Clone(value)}), size+len(key)+len(value)
			}
			return true
		})
		if chunk.Next == nil {
			chunk.Marks = new(mail.MarkReader).Changes(m.box, true)
		}
	}
	m.env.Send(to, chunk)
}
