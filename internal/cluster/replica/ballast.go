package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
)

// A start must write: a new segment of the log, a checkpoint, and perhaps a compaction. So a machine that a full disk has
// stopped could not start again, even to watch the chain. The ballast holds that space until then. See journal/full-disks.md.
//
// Its blocks lie past its length, which stays zero, so a copy of the directory does not carry them.
const (
	ballastName = "BALLAST"
	// ballastStep is its least size, and what it grows by.
	ballastStep = 32 << 20
)

func (h *Host) ballastPath() string { return h.cfg.FS.PathJoin(h.cfg.Dir, ballastName) }

// ballastFor is what a start may write, given the bytes of the log and of the store.
func (c *Config) ballastFor(log, stored int64) int64 {
	checkpoint := min(log, 2*c.SegmentBytes) // It writes no more than the log that it covers.
	return (1 + (checkpoint+compactionBytes(stored)+ballastStep/2)/ballastStep) * ballastStep
}

// releaseBallast comes before a start's first write. A running machine keeps the ballast, since whatever is filling the disk would take
// that space too. So does a start that has twice the room it needs, since a low disk could not make another.
func (h *Host) releaseBallast() {
	cfg := &h.cfg
	if h.ballast = store.Allocated(h.ballastPath()); h.ballast == 0 {
		return
	}
	dir, err := store.LockDirectory(cfg.FS, cfg.Dir)
	if err != nil {
		return // The start will fail too, and the ballast may be a running machine's.
	}
	defer dir.Close()
	usage, err := cfg.FS.GetDiskUsage(cfg.Dir)
	needed := 2 * cfg.ballastFor(folderBytes(cfg.FS, dir.Log), folderBytes(cfg.FS, dir.State))
	if err == nil && int64(usage.AvailBytes) < needed && cfg.FS.Remove(h.ballastPath()) == nil {
		h.ballast = 0
		cfg.Log.Warn("the disk is nearly full, so the ballast has been deleted to let this machine start", "directory", cfg.Dir)
	}
}

// folderBytes leaves out what it cannot read.
func folderBytes(files vfs.FS, path string) (bytes int64) {
	names, _ := files.List(path)
	for _, name := range names {
		if info, err := files.Stat(files.PathJoin(path, name)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// growBallast takes only space that the machine can spare, and returns how much the ballast holds.
func (h *Host) growBallast(space Space) int64 {
	want := h.cfg.ballastFor(h.log.Logged(), h.db.Bytes())
	if h.cfg.Ballast && want > h.ballast && space.Free-(want-h.ballast) >= space.Needed && h.allocateBallast(want) == nil {
		h.ballast = want
	}
	return h.ballast
}

func (h *Host) allocateBallast(bytes int64) error {
	f, err := h.cfg.FS.OpenReadWrite(h.ballastPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Preallocate(0, bytes), f.Close())
}
