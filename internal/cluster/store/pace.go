package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Go's scheduler has no priorities, so a checkpoint or compaction at full speed takes a whole thread
// from the payments for seconds. Instead each works for a slice and then rests, for less as it becomes
// urgent. See journal/background-work.md.
const (
	leastSlice = time.Millisecond
	// Beyond mostSlice the time went to waiting for the disk or for a core.
	mostSlice = 10 * time.Millisecond
	// restPerWork holds work that is not at all urgent to a twelfth of a thread.
	restPerWork = 11
	// In a rush the rests are so many times as long.
	rushFactor = 4

	// Compaction starts at calmSublevels, and has a thread to itself from urgentSublevels.
	calmSublevels, urgentSublevels = 4, 16
)

// Urgency goes from 0, for work that has all the time that it wants, to 1 or more for work that must not rest.
type Urgency func() float64

// Pace spreads checkpoints and compactions over time, which otherwise run at full speed.
func (db *DB) Pace(checkpoint Urgency) { db.checkpointUrgency.Store(&checkpoint) }

// SetRushed says whether the machine's cores are full.
func (db *DB) SetRushed(rushed bool) { db.rushed.Store(rushed) }

// pacer paces one goroutine's work.
type pacer struct {
	db         *DB
	compaction bool
	since      time.Time
}

func (db *DB) newPacer(compaction bool) *pacer { return &pacer{db, compaction, time.Now()} }

func (p *pacer) urgency() float64 {
	switch checkpoint := p.db.checkpointUrgency.Load(); {
	case checkpoint == nil:
		return 1
	case p.compaction:
		return float64(p.db.sublevels.Load()-calmSublevels) / (urgentSublevels - calmSublevels)
	default:
		return (*checkpoint)()
	}
}

// pause rests, if a slice of work has been done since the last rest.
func (p *pacer) pause() {
	worked := time.Since(p.since)
	if worked < leastSlice {
		return
	}
	rest := restAfter(worked, p.urgency())
	if p.db.rushed.Load() {
		rest *= rushFactor
	}
	time.Sleep(rest)
	p.since = time.Now()
}

func restAfter(worked time.Duration, urgency float64) time.Duration {
	return time.Duration(float64(min(worked, mostSlice)) * restPerWork * min(max(1-urgency, 0), 1))
}

// restAfterFailure keeps a compaction that meets damage from taking a core with its retries.
const restAfterFailure = 250 * time.Millisecond

// pacedFS paces pebble's own goroutines, at the one place where they call out.
type pacedFS struct {
	vfs.FS
	db *DB
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	compaction := category == "pebble-compaction"
	if compaction && fs.db.damage.compactionFailed.Swap(false) {
		time.Sleep(restAfterFailure)
	}
	f, err := fs.FS.Create(name, category)
	if err != nil || !compaction && category != "pebble-memtable-flush" {
		return f, err
	}
	return pacedFile{newBufferedFile(f), fs.db.newPacer(compaction)}, nil
}

type pacedFile struct {
	vfs.File
	pacer *pacer
}

func (f pacedFile) Write(p []byte) (int, error) {
	f.pacer.pause()
	return f.File.Write(p)
}
