package freshness

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/store"
)

const (
	// servedFile is in the data directory, and so is restored with it.
	servedFile = "SERVED"
	maxSpans   = 100
	// clockSlack is how far one host's clock may be ahead of the next one's.
	clockSlack = 10 * time.Minute
)

// served orders a directory and a mark of a lineage that it has never met, which positions cannot. A mark that was last written within one
// of the spans was left by a trial beside this directory, or by a node that this one is known to have been restored from.
// A backup has a gap there, even if it has been tried out since.
type served struct {
	Spans []span
	// HasHistory says that the directory has had its historyFile, so that the lack of it is damage.
	HasHistory bool
	// Origin is set while the directory has served nobody since it was copied or moved.
	Origin *origin `json:",omitempty"`
}

// origin is where a directory's log ended then, and when it had last been in service, in Unix nanoseconds.
type origin struct {
	At   point
	Date int64
	// Taken is when it has first had the mark since. Its span begins there, if it goes on to serve.
	Taken time.Time `json:",omitzero"`
}

func (s *served) noteOrigin(here point) {
	if s.Origin != nil {
		s.Origin.Taken = time.Time{}
		return
	}
	s.Origin = &origin{At: here}
	if n := len(s.Spans); n > 0 {
		s.Origin.Date = s.Spans[n-1].To.UnixNano()
	}
}

// span is the time in which a lineage was in service. One with no From stands for all that came before a known restore.
type span struct {
	Lineage  uint64
	From, To time.Time
}

// outlasts reports whether a mark was last written within a span. A date from a clock that was fast counts for nothing.
func (s *served) outlasts(written time.Time) bool {
	latest := time.Now().Add(clockSlack)
	return slices.ContainsFunc(s.Spans, func(p span) bool { return written.After(p.From) && written.Before(p.To) && p.To.Before(latest) })
}

// Succeed records that a directory which has no history yet takes the place of all that ran before a time. It is a restored backup
// that is labelled as one, or has been run until then by a release that kept no mark.
func Succeed(dir *store.Directory, at time.Time) error {
	return dir.Save(servedFile, served{Spans: []span{{To: at}}})
}

// NoteService records that the node is in service on this directory now, unless it has served nobody yet.
func (m *Mark) NoteService() {
	switch {
	case m.idle.Load():
	case m.serving.Load():
		m.extend(cmp.Or(m.taken, time.Now()))
	default:
		m.saving.Lock()
		defer m.saving.Unlock()
		if o := m.served.Origin; o != nil {
			o.Taken = cmp.Or(o.Taken, time.Now())
		}
		m.served.HasHistory = true
		m.saveServed()
	}
}

// endSpan keeps a copy that carries on its lineage from claiming the time since it was taken.
func (m *Mark) endSpan() {
	if n := len(m.served.Spans); n > 0 {
		m.served.Spans[n-1].Lineage = 0
	}
}

// extend brings the lineage's span up to now, or begins it. A failure only leaves it shorter, which errs toward stale.
func (m *Mark) extend(from time.Time) {
	m.saving.Lock()
	defer m.saving.Unlock()
	spans := m.served.Spans
	if n := len(spans); n == 0 || spans[n-1].Lineage != m.lineage {
		spans = append(spans[max(0, n+1-maxSpans):], span{Lineage: m.lineage, From: from})
	}
	spans[len(spans)-1].To = time.Now()
	m.served.Spans, m.served.HasHistory = spans, true
	m.saveServed()
}

func (m *Mark) saveServed() {
	if err := m.dir.Save(servedFile, m.served); err != nil {
		m.log.Warn("cannot note in the data directory that it is in service", "error", err)
	}
}
