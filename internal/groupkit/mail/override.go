package mail

import (
	"cmp"

	"harborlane.example/spliced/internal/base/codec"
)

// An override can take one group back and leave the others. It then waits for letters that their sender has
// deleted, and uses numbers again that their receiver has seen. What was lost stays lost, but the link must go on.
//
// Each override begins an era of the link, and numbers and acknowledgements mean something only within one. Eras are
// named by the time, since the count of overrides can be lost with the disks.

// cut says that the letters from a number on were written in that era or later.
type cut struct {
	Era  uint64 `cbor:"1,keyasint"`
	From uint64 `cbor:"2,keyasint"`
}

// overrides is what a link stores of them.
type overrides struct {
	// Count is the group's, at the last cut.
	Count uint32 `cbor:"1,keyasint"`
	Cuts  []cut  `cbor:"2,keyasint"`
	// Theirs is the peer's era that the expected number belongs to.
	Theirs uint64 `cbor:"3,keyasint"`
	// Lost says that the group had acknowledged letters which it has no record of, and has yet to act on that.
	Lost bool `cbor:"4,keyasint,omitzero"`
}

// past is a link's knowledge of overrides.
type past struct {
	stored  overrides
	unsaved bool
	// heard is the era that the peer last took us to be in.
	heard uint64
}

// eras is that part of a packet.
type eras struct {
	Mine, Yours uint64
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

func (p *past) era() uint64 {
	if n := len(p.stored.Cuts); n > 0 {
		return p.stored.Cuts[n-1].Era
	}
	return 0
}

// begin notes the group's count of overrides, and the number of its next letter.
func (p *past) begin(count uint32, next, era uint64) {
	if count > p.stored.Count {
		era = max(p.era()+1, era)
		p.stored.Count, p.stored.Cuts, p.unsaved = count, append(p.stored.Cuts, cut{era, next}), true
	}
}

func (b *Box) newEra() uint64 { return uint64(max(b.env.Now().UnixMilli(), 0)) + uint64(b.overrides) }

// eraForNewLink is that of the other links. A name of its own would pass for a further override, of which most groups never hear.
func (b *Box) eraForNewLink() (era uint64) {
	for _, l := range b.links {
		if l != nil {
			era = max(era, l.past.era())
		}
	}
	return cmp.Or(era, b.newEra())
}

// LatestEra names the latest override of this group or of any that it has heard from, or is zero.
func (b *Box) LatestEra() uint64 { return b.latestEra }

func (b *Box) notePast(l *link) {
	b.latestEra, b.lost = max(b.latestEra, l.past.era(), l.past.stored.Theirs), b.lost || l.past.stored.Lost
}

// TakeProofOfLoss reports, once, that another group's mail has shown an override of this one to have lost confirmed records.
func (b *Box) TakeProofOfLoss() bool {
	if !b.lost {
		return false
	}
	b.lost = false
	for _, l := range b.links {
		if l != nil && l.past.stored.Lost {
			b.touch(l.peer)
			l.past.stored.Lost, l.past.unsaved = false, true
		}
	}
	return true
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
		l.expected, past.unsaved, past.stored.Lost = p.First, true, true
	}
	return true
}
