package move

import (
	"bytes"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// sweepEvery is the pause after each chunk.
const sweepEvery = 25 * time.Millisecond

// sweep deletes the rows of slots that the group has no claim to: those that it has handed over, or a copy that it never adopted.
type sweep struct {
	// Next is the first key that has not been looked at.
	Next []byte `cbor:"1,keyasint,omitempty"`
	// Moves are done when the sweep is.
	Moves []Move `cbor:"2,keyasint,omitempty"`
	last  time.Time
}

func (m *member) startSweep() {
	if m.Sweep == nil {
		m.Sweep = &sweep{}
	}
	m.Sweep.Next, m.dirty = nil, true
}

// sweepSome returns when it is next due, or the zero time.
func (m *member) sweepSome() (wake time.Time) {
	s, now := m.Sweep, m.env.Now()
	if s == nil {
		return wake
	}
	if now.Sub(s.last).Abs() < sweepEvery {
		return s.last.Add(sweepEvery)
	}
	var strays [][]byte
	kept, arriving := m.mine(), m.In != nil && m.In.Token != 0 && !m.In.Adopted && !m.Survey.Open
	if arriving {
		kept = kept.Union(m.In.Proposal.Move.Slots)
	}
	stray := func(key []byte) bool {
		switch class, at := keyspace.Place(key, m.dir); {
		case class == keyspace.Owned:
			return !kept.Has(at)
		case copyOf(key) != 0: // The scan shows none that is still kept.
			return true
		case isAside(key):
			return !arriving && !m.Out.handedOver()
		default:
			return m.Vacant && (class == keyspace.Shared || bytes.HasPrefix(key, []byte(keyspace.RelayMarks)))
		}
	}
	s.Next = m.scanChunk(s.Next, func(key, _ []byte) bool {
		if stray(key) {
			strays = append(strays, bytes.Clone(key))
		}
		return true
	})
	for _, key := range strays {
		m.env.Delete(key)
	}
	s.last, m.dirty = now, true
	if s.Next != nil {
		return now.Add(sweepEvery)
	}
	for _, move := range s.Moves {
		m.box.Send(group.Control, &progress{Move: move, Phase: Done})
	}
	m.Sweep = nil
	return now // A move may have waited for this.
}
