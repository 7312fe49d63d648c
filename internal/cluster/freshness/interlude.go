package freshness

import "time"

// A run that meets no peer and takes no request revokes nothing and confirms nothing, so no directory is stale for lacking it.
// That is what tells a rehearsal, or a look at an old directory, from the real node.

// interlude is what the mark keeps while the runs on its host have served nobody. The zero value says that the last one has served.
type interlude struct {
	open bool
	// before is the mark as they found it.
	before dated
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
	// disputed says that it has yet to, and that the mark alone would have let that directory pass.
	disputed
)

// dated has its date in Unix microseconds.
type dated struct {
	standing
	date int64
}

// judge reconsiders a directory that the mark accuses, and that may lack only the runs of the interlude. lineage is the mark's, and written its date.
func (i interlude) judge(h *history, here point, s served, lineage uint64, written time.Time) verdict {
	before := h.judge(here.End, i.before.standing, s.judge(time.UnixMicro(i.before.date)))
	found, last := max(missing, before, h.judge(here.End, standing{point: i.origin}, undecided)), *s.Origin
	servedHere := last.Lineage != 0 && last.Lineage == i.before.Lineage
	switch {
	case here == point{}, here.Lineage == lineage && !i.byCopy: // It has gone back, whatever it lacks.
		return stale
	case i.word == noWord && (servedHere || last.Lineage != 0 && last == i.origin):
		return found
	case i.word == replaced && servedHere:
		return stale
	}
	// It is the node's own after a rehearsal, or a second backup in the place of a first.
	return max(found, undecided)
}

// accept changes the record of a node that goes on for good.
func (m *Mark) accept(r *record) {
	if m.Found.Stale != 0 || r.interlude.word == disputed || r.superseded != (point{}) {
		r.interlude.word = replaced
	}
	r.superseded = point{}
}

// joinInterlude comes before a start changes the record. resumes says that the directory has written the mark.
func (m *Mark) joinInterlude(passed, copied, resumes bool) {
	i := &m.last.interlude
	known := i.open && resumes // A stale directory passes at its second start.
	if !i.open {
		*i = interlude{open: true, before: dated{m.last.standing, m.written.UnixMicro()}}
	}
	if origin := *m.served.Origin; passed && !known && origin.Lineage != 0 {
		i.origin = origin
	}
	i.byCopy = i.byCopy || passed && copied
}

// Serve must come before the node takes any input from a peer, or any request that changes something.
// The mark says so from its next write on.
func (m *Mark) Serve() {
	m.serve.Do(func() {
		m.mu.Lock()
		m.last.interlude = interlude{}
		m.mu.Unlock()
		m.serving.Store(true)
		m.NoteService()
	})
}

// Engage is Serve and Take. Only the data directory can make it fail.
func (m *Mark) Engage() error {
	m.Serve()
	return m.Take()
}
