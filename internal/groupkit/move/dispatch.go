package move

import (
	"slices"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/mail"
)

// Overlooked implements mail.Mover.
func (h *host) Overlooked(sender group.Index) (group.Index, bool) {
	if !h.Out.handedOver() {
		return 0, false
	}
	return h.Out.Move.To, slices.Contains(h.Out.Uncut, sender)
}

// Read implements mail.Mover.
func (h *host) Read(from group.Index, letter mail.MoveLetter) {
	s, t := &h.source, h.target
	switch l := letter.(type) {
	case *instruction:
		s.obey(l)
	case *proposal:
		t.consider(l)
	case *accepted:
		s.accept(from, l)
	case *writes:
		if t.has(l.Token) {
			t.store(l)
		} else if l.Confirm {
			h.close(from, l.Token, 0)
		}
	case *stored:
		if s.has(l.Token) {
			s.confirmed()
		}
	case *handover:
		if t.has(l.Token) {
			h.In.handover, h.dirty = l, true
		} else {
			h.close(from, l.Token, 0)
		}
	case *declined:
		if s.has(l.Token) {
			s.declined(l)
		}
	case *adopted:
		if s.has(l.Token) {
			s.publish()
		}
	case *cut:
		if l.Target != h.self {
			s.passOn(l)
		} else if t.has(l.Token) {
			t.release(l.Of)
		}
	case *check:
		if !t.has(l.Token) {
			h.close(from, l.Token, l.Number)
		}
	case *closed:
		if s.has(l.Token) {
			s.finish(l)
		} else if t.has(l.Token) {
			t.abandon()
		}
	default:
		h.bystand(from, letter)
	}
	if h.dirty {
		h.react()
	}
}
