package freshness

import (
	"time"

	"harborlane.example/spliced/internal/cluster/store"
)

const (
	// servedFile is in the data directory, and so is restored with it.
	servedFile = "SERVED"
	// clockSlack is how far one host's clock may be ahead of the next one's.
	clockSlack = 10 * time.Minute
)

// served is what a directory knows of its own service.
type served struct {
	// Succeeds is when it took the place of all that had run before. It lasts until it serves, so that no later backup has it.
	Succeeds time.Time `json:",omitzero"`
	// HasHistory says that the directory has had its historyFile, so that the lack of it is damage.
	HasHistory bool
	// Origin is where its log ended after its last service. It is set from a start until it serves again.
	Origin *point `json:",omitempty"`
}

// succeeds is false if the directory's date is from a clock that was fast.
func (s *served) succeeds(written time.Time) bool {
	return written.Before(s.Succeeds) && s.Succeeds.Before(time.Now().Add(clockSlack))
}

// Succeed records that a directory which has no history yet takes the place of all that ran before a time. It is a restored backup
// that is labelled as one, or has been run until then by a release that kept no mark.
func Succeed(dir *store.Directory, at time.Time) error {
	return dir.Save(servedFile, served{Succeeds: at})
}

func (m *Mark) saveServed() {
	if err := m.dir.Save(servedFile, m.served); err != nil {
		m.log.Warn("cannot note in the data directory that it is in service", "error", err)
	}
}
