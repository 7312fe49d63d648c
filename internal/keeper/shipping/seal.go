package shipping

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/money/recovery"
)

const (
	// quietFor is how long after its last payment a phone seals, outside the foreground.
	quietFor = 2 * time.Second
	// askedFor is how long a phone stays sealed for a new device that has asked.
	askedFor = time.Minute
)

// sealer decides whether the head is to be open, and keeps the window while it is.
type sealer struct {
	foreground bool
	// active says that a payment has moved, or is expected, since the last Step. activeUntil is quietFor after the last such.
	active      bool
	activeUntil time.Time
	// asked and sealedUntil are the same for a new device's request.
	asked       bool
	sealedUntil time.Time
	stopping    bool
	// wantsOpen follows from those at each Step.
	wantsOpen bool
	// flushTo has each group's last record when Seal was called.
	flushTo [groups]uint64

	// headOpen says that the last write is an acknowledged open one, or follows one and is open too.
	headOpen bool
	// unacked has the effects that have run ahead of records which the vault may still lack.
	unacked []ranAhead
}

type ranAhead struct {
	group group.Index
	seq   uint64
	usage
}

// Expect opens the head for a payment that is likely to follow.
func (s *Shipper) Expect() { s.change(func() { s.active = true }) }

// AskedToSeal passes on the vault's notice that a new device waits. A head that this device has sealed may count as open there, after a rollback.
func (s *Shipper) AskedToSeal() { s.change(func() { s.asked, s.checking = true, true }) }

// Seal has all records written at once and, outside the foreground, the head sealed. Status.MayStop says when that is
// done, and the vault has shown since that it has all the rows. With final, the head is sealed in any case and stays so.
func (s *Shipper) Seal(final bool) {
	s.change(func() {
		s.active, s.activeUntil, s.stopping = false, time.Time{}, s.stopping || final
		s.confirming = true
		s.wantsOpen = s.wantsOpen && s.foreground && !s.stopping
		for i, g := range s.gates {
			if g != nil {
				s.flushTo[i] = g.journal.last.Seq
			}
		}
	})
}

func (s *Shipper) mayStop() bool {
	kept := s.state == Attached && s.acked.whole && !s.confirming && !s.flushing()
	return kept && (s.acked.sealed || s.foreground && !s.stopping)
}

func (s *Shipper) flushing() bool {
	return slices.ContainsFunc(s.gates[:], func(g *gate) bool { return g.journal.acked.Seq < s.flushTo[g.Self()] })
}

// reviewSeal returns when the choice may next change by itself.
func (s *sealer) reviewSeal(now time.Time) (wake time.Time) {
	if s.active {
		s.active, s.activeUntil = false, now.Add(quietFor)
	}
	if s.asked {
		s.asked, s.sealedUntil = false, now.Add(askedFor)
	}
	busy, pinned := now.Before(s.activeUntil), now.Before(s.sealedUntil)
	s.wantsOpen = (busy || s.foreground) && !pinned && !s.stopping
	switch {
	case pinned:
		return s.sealedUntil
	case busy:
		return s.activeUntil
	}
	return wake
}

func (s *sealer) used() (u usage) {
	for _, r := range s.unacked {
		u.add(r.usage)
	}
	return u
}

// runAhead reports whether an effect may leave before the vault has its record, and counts it if so.
func (s *Shipper) runAhead(g *gate, e *effect) bool {
	u := s.used()
	u.add(e.usage)
	if s.state != Attached || !s.headOpen || !s.wantsOpen || u.most() > recovery.Window {
		return false
	}
	g.needed = max(g.needed, e.seq)
	if e.usage != (usage{}) {
		s.unacked = append(s.unacked, ranAhead{g.Self(), e.seq, e.usage})
	}
	return true
}

// flagFor chooses an entry's flag. Nothing runs ahead from the moment at which a seal is cut.
func (s *Shipper) flagFor(h *header) flag {
	lacking := slices.ContainsFunc(s.gates[:], func(g *gate) bool { return h.Positions[g.Self()].Seq < g.needed })
	if s.wantsOpen || lacking {
		return open
	}
	s.headOpen = false
	return sealed
}

// holdsRun reports whether an entry has this run's first records. A copy of the directory that runs too then finds itself superseded.
func (s *Shipper) holdsRun(h *header) bool {
	return !slices.ContainsFunc(s.gates[:], func(g *gate) bool { return h.Positions[g.Self()].Seq < g.journal.first.Seq })
}
