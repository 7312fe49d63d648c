// Before Android 11, a process that calls statx is killed.
//go:build !android

package store

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A copy writes a file of under smallFile bytes within copiedWithin of making it.
const (
	smallFile    = 4096
	copiedWithin = time.Second
)

// life is a file's times. A program can choose only the one at which it was written.
type life struct {
	born, written, changed time.Time
	size                   uint64
}

func lifeOf(path string) (_ life, known bool) {
	const wanted = unix.STATX_BTIME | unix.STATX_MTIME | unix.STATX_CTIME | unix.STATX_SIZE
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, wanted, &file) != nil || file.Mask&wanted != wanted {
		return life{}, false
	}
	at := func(t unix.StatxTimestamp) time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }
	return life{at(file.Btime), at(file.Mtime), at(file.Ctime), file.Size}, true
}

// backdated is true of a copy that has kept its date.
func (l life) backdated() bool { return l.written.Before(l.born) }

// spansARun is true of the small files that a node makes as it starts and ends as it stops.
func (l life) spansARun() bool {
	return l.size > 0 && l.size < smallFile && l.changed.Equal(l.written) && l.written.Sub(l.born) >= copiedWithin
}

// writtenInPlace reports whether the files' times prove that a node wrote them where they are. A copy that keeps
// dates leaves a file backdated. One that does not leaves none that spans a run, unless it writes over the old
// files, and then the label seems to span one too, which a node writes only once.
func writtenInPlace(label string, folders ...string) (proved bool) {
	if l, known := lifeOf(label); !known || l.backdated() || l.written.Sub(l.born) >= copiedWithin {
		return false
	}
	for _, folder := range folders {
		files, err := os.ReadDir(folder)
		if err != nil {
			return false
		}
		for _, f := range files {
			l, known := lifeOf(filepath.Join(folder, f.Name()))
			if !known || l.backdated() {
				return false
			}
			proved = proved || l.spansARun()
		}
	}
	return proved
}

// lastRun returns the end of the last run that began after the label was put here. Files from before may be another copy's.
func lastRun(label string, folders ...string) (ended time.Time) {
	placed, known := lifeOf(label)
	for _, folder := range folders {
		files, _ := os.ReadDir(folder) // which then proves nothing
		for _, f := range files {
			if l, _ := lifeOf(filepath.Join(folder, f.Name())); known && l.spansARun() && l.born.After(placed.changed) && l.written.After(ended) {
				ended = l.written
			}
		}
	}
	return ended
}
