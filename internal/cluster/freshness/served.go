package freshness

import (
	"time"

	"harborlane.example/spliced/internal/cluster/store"
)

// servedFile is in the data directory, and so is restored with it.
const servedFile = "SERVED"

// served says when the node was last in service on a directory. It orders that directory and a mark of a lineage that it has
// never met, which positions cannot. A backup stopped before the mark did. A directory that served on after it was preferred to it.
type served struct {
	At time.Time
	// HasHistory says that the directory had its historyFile by then, so that the lack of it is damage.
	HasHistory bool
}

// outlasts reports whether the directory served after a mark was last written. A date from a clock that was fast counts for nothing.
func (s served) outlasts(written time.Time) bool {
	return !written.IsZero() && s.At.After(written) && !s.At.After(time.Now().Add(clockSlack))
}

// clockSlack is how far one host's clock may be ahead of the next one's.
const clockSlack = 10 * time.Minute

// NoteEarlierRelease records when a release that kept no mark last ran on these very files.
func NoteEarlierRelease(dir *store.Directory, at time.Time) error {
	return dir.Save(servedFile, served{At: at})
}

// NoteService records that the node is in service on this directory now, unless it has served nobody yet.
// A failure only leaves an earlier date, which errs toward stale.
func (m *Mark) NoteService() {
	m.saving.Lock()
	defer m.saving.Unlock()
	if m.idle.Load() {
		return
	}
	if err := m.dir.Save(servedFile, served{At: time.Now(), HasHistory: true}); err != nil {
		m.log.Warn("cannot note in the data directory that it is in service", "error", err)
	}
}
