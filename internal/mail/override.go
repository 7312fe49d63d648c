package mail

import "harborlane.example/spliced/internal/codec"

// An override can take one group back and leave the others. It then waits for letters that their sender has
// deleted, and uses numbers again that their receiver has seen. What was lost stays lost, but the link must go on.
//
// A group's era is its count of overrides. Numbers and acknowledgements mean something only within one.

// cut says that the letters from a number on were written in that era or later.
type cut struct {
	Era  uint32
	From uint64
}

// overrides is what a link stores of them.
type overrides struct {
	Cuts []cut
	// Theirs is the peer's era that the expected number belongs to.
	Theirs uint32
}

// past is a link's knowledge of overrides.
type past struct {
	stored  overrides
	unsaved bool
	// heard is the era that the peer last took us to be in.
	heard uint32
}

// eras is that part of a packet.
type eras struct {
	Mine, Yours uint32
	// Cuts is left out once the receiver is known to have them.
	Cuts []cut
}

func (e *eras) Walk(w *codec.Walker) {
	codec.Number(w, &e.Mine)
	codec.Number(w, &e.Yours)
	codec.List(w, &e.Cuts, func(c *cut, w *codec.Walker) {
		codec.Number(w, &c.Era)
		codec.Number(w, &c.From)
	})
}

func (p *past) era() uint32 {
	if n := len(p.stored.Cuts); n > 0 {
		return p.stored.Cuts[n-1].Era
	}
	return 0
}

// begin notes the group's era, and the number of its next letter.
func (p *past) begin(era uint32, next uint64) {
	if era > p.era() {
		p.stored.Cuts, p.unsaved = append(p.stored.Cuts, cut{era, next}), true
	}
}

func (p *past) eras() eras {
	e := eras{Mine: p.era(), Yours: p.stored.Theirs}
	if p.heard != e.Mine {
		e.Cuts = p.stored.Cuts
	}
	return e
}

// realign moves the expected number past what either end has lost. It reports whether the packet may be read.
func (l *link) realign(p *packet) bool {
	past, theirs := &l.past, p.Eras.Mine
	if theirs < past.stored.Theirs {
		return false
	}
	if past.heard = p.Eras.Yours; past.heard < past.era() {
		l.missing = true // the answer has our cuts
	}
	if theirs > past.stored.Theirs {
		if l.missing = true; len(p.Eras.Cuts) == 0 {
			return false
		}
		for _, c := range p.Eras.Cuts {
			if c.Era > past.stored.Theirs {
				l.expected = min(l.expected, c.From)
			}
		}
		past.stored.Theirs, past.unsaved = theirs, true
	}
	if p.Oldest && p.First > l.expected && past.era() != 0 {
		l.expected, past.unsaved = p.First, true
	}
	return true
}
