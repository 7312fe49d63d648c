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
	origin dated
	// byCopy says that one of those was a copy. Its original is then behind the mark, and is no backup.
	byCopy bool
	// replaced says that the operator has declared one stale, or that the node has gone on for good from a stale one.
	replaced bool
}

// dated has its date in Unix nanoseconds.
type dated struct {
	standing
	date int64
}

// excuses reports whether a directory lacks only the runs of the interlude. lineage is the mark's, and written its date.
func (i interlude) excuses(h *history, here point, s served, lineage uint64, written time.Time) bool {
	// A directory that has gone back in its own lineage has been restored, whatever it lacks.
	if !i.open || here.Lineage == lineage && !i.byCopy {
		return false
	}
	last := here
	if s.Origin != nil {
		last = s.Origin.At
	}
	// Any other directory, if it has not served since, may be a second backup in the place of a first.
	putBack := !i.replaced && last.Lineage != 0 && (last == i.origin.point || last.Lineage == i.before.Lineage)
	passes := func(d dated) bool { return h.judge(here.End, d.standing, s.outlasts(time.Unix(0, d.date))) != stale }
	return (putBack || s.outlasts(written)) && passes(i.before) && passes(i.origin)
}

func (r *record) accept() {
	r.interlude.replaced = r.interlude.replaced || r.superseded != point{}
	r.superseded = point{}
}

// joinInterlude comes before a start changes the record.
func (m *Mark) joinInterlude(passed, copied bool) {
	i := &m.last.interlude
	if !i.open {
		*i = interlude{open: true, before: dated{m.last.standing, m.written.UnixNano()}}
	}
	if o := m.served.Origin; passed && o != nil && o.At.Lineage != 0 {
		i.origin, i.byCopy = dated{standing{point: o.At}, o.Date}, i.byCopy || copied
	}
}

// Serve must come before the node takes any input from a peer, or any request that changes something.
// The mark says so from its next write on.
func (m *Mark) Serve() {
	m.serve.Do(func() {
		m.mu.Lock()
		m.last.interlude = interlude{}
		m.mu.Unlock()
		m.saving.Lock()
		if o := m.served.Origin; o != nil {
			m.taken, m.served.Origin = o.Taken, nil
		}
		m.saving.Unlock()
		m.serving.Store(true)
		m.NoteService()
	})
}

// Engage is Serve and Take. Only the data directory can make it fail.
func (m *Mark) Engage() error {
	m.Serve()
	return m.Take()
}
