package freshness

import "cmp"

// A run that meets no peer and takes no request revokes nothing and confirms nothing, so no directory is stale for lacking it.
// That is what tells a rehearsal, or a look at an old directory, from the real node.

// interlude is what the mark keeps while the runs on its host have served nobody. The zero value says that the last one has served.
type interlude struct {
	open bool
	// before is the mark as they found it.
	before standing
	// origin is where the last of their directories that passed had served until, or zero if that is unknown.
	origin point
	// byCopy says that one of those was a copy. Its original is then behind the mark, and is no backup.
	byCopy bool
	// word is what the operator has said of the directory that last served here.
	word word
}

type word uint8

const (
	noWord word = iota
	// replaced says that the node has gone on for good from a stale directory.
	replaced
	// disputed says that an exact copy has been declared stale, or that the node has gone on from an empty directory.
	disputed
)

// judge reconsiders a directory that the mark accuses, and that may lack only the runs of the interlude. last is where it last served.
func (i interlude) judge(h *history, here, last point, mark *record) verdict {
	found := max(missing, h.judge(here.End, i.before, mark.forebears.judge(last)), h.judge(here.End, standing{point: i.origin}, undecided))
	servedHere := last.Lineage != 0 && last.Lineage == i.before.Lineage
	switch {
	case here == point{}, here.Lineage == mark.Lineage && !i.byCopy: // It has gone back, whatever it lacks.
		return stale
	case i.word == noWord && servedHere:
		return found
	case i.word == replaced && servedHere:
		return stale
	}
	// It is the node's own after a rehearsal, or a second backup in the place of a first.
	return max(found, undecided)
}

// accept changes the record of a node that goes on for good.
func (m *Mark) accept(r *record) {
	if m.Found.Stale != 0 {
		r.interlude.word = replaced
	} else if r.superseded != (point{}) {
		r.interlude.word = cmp.Or(r.interlude.word, disputed)
	}
	r.superseded = point{}
}

// joinInterlude comes before a start changes the record. resumes says that the directory has written the mark.
func (m *Mark) joinInterlude(passed, copied, resumes bool) {
	i := &m.last.interlude
	known := i.open && resumes // A stale directory passes at its second start.
	if !i.open {
		*i = interlude{open: true, before: m.last.standing}
	}
	if origin := *m.served.Origin; passed && !known && origin.Lineage != 0 {
		if i.origin = origin; i.word == disputed {
			i.word = noWord
		}
	}
	i.byCopy = i.byCopy || passed && copied
}

// Serve must come before the node takes any input from a peer, or any request that changes something.
// The mark says so from its next write on.
func (m *Mark) Serve() {
	m.serve.Do(func() {
		m.mu.Lock()
		m.last.interlude = interlude{}
		m.last.forebears.add(m.past)
		m.mu.Unlock()
		m.saving.Lock()
		defer m.saving.Unlock()
		m.served = served{HasHistory: true}
		m.saveServed()
	})
}

// Engage is Serve and Take. Only the data directory can make it fail.
func (m *Mark) Engage() error {
	m.Serve()
	return m.Take()
}
