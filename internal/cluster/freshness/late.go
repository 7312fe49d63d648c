package freshness

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A state directory that is full, read-only or not yet mounted at a start must not leave a run of months without a mark.

// reopenEvery is how many writes pass between two tries.
const reopenEvery = 16

// lateMark is one that the start could not open.
type lateMark struct {
	files  vfs.FS
	path   string
	writes int
	// judged is what the start could read of it, and history what the directory knew after that.
	judged  record
	history history
}

// mayPass tells a fault of the disk from a mark that another process holds, or that has no place.
func mayPass(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && errno != syscall.EAGAIN
}

var errUnjudged = errors.New("another copy of the data directory has written it; the next start will judge this one by it")

// putLate takes the mark once it can be opened, unless it has news of another copy.
func (m *Mark) putLate() error {
	l := m.late
	if l.writes++; l.writes%reopenEvery != 1 {
		return errNoPlace
	}
	f, err := openFile(l.files, l.path)
	if err != nil {
		return errNoPlace
	}
	found, err := readRecord(l.files, l.path)
	if err == nil && found != l.judged && (!l.history.accountsFor(found.point) || found.superseded != point{}) {
		m.late, m.failing, err = nil, false, errUnjudged
		m.fail(err)
	}
	if err != nil {
		return errors.Join(errNoPlace, f.Close())
	}
	m.file, f.sequence, m.late = f, found.sequence, nil
	if err := m.put(); err != nil || m.adopt == nil {
		return err
	}
	return m.adopt()
}
