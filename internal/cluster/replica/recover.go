package replica

import (
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/wal"
)

// remedy says what to do about a machine that has lost part of its data.
func (h *Host) remedy() string {
	if h.cfg.clustered() {
		return "if the other machines are well, empty this one's data directory and start it again, and it copies from them"
	}
	return "this node will not start with less than it had; put back what is missing, or else put a copy of the whole " +
		"data directory in its place, or else recover from the seed with spliced init --restore"
}

// explain adds the remedy to a refusal of the directory.
func (h *Host) explain(err error) error {
	if errors.Is(err, wal.ErrCorrupt) {
		return fmt.Errorf("%w; %s", err, h.remedy())
	}
	return err
}

// openLog replays the log into the Cores, and readies it for more.
func (h *Host) openLog(judge func(end wal.Position) error) (err error) {
	var options []func(*wal.Log)
	if h.cfg.clustered() {
		options = append(options, wal.InPlace)
	}
	change := new(core.Change)
	h.log, err = wal.OpenAfter(h.cfg.FS, h.dir.Log, h.cfg.SegmentBytes, func(record []byte) error {
		if err := change.Borrow(record); err != nil {
			return err
		}
		return h.worker(change.Group()).core.Replay(change)
	}, judge, options...)
	if err != nil {
		return err
	}
	if h.cfg.clustered() {
		h.log.Recycle()
		h.marker = startMarkWriter(h.mark, h.log)
	} else if !h.cfg.NoReceipts {
		h.log.GiveReceipts()
		h.log.Witness(h.mark.Advance)
	}
	return h.dir.Begin()
}

// FirstRun is true until a Host on this directory has been told that its groups have Started.
func (h *Host) FirstRun() bool { return h.dir.Starting() }

// Started says that every group has stored its first records.
func (h *Host) Started() error { return h.dir.Started() }

// Founding reports whether this is a machine of a new cluster, whose control group had yet to begin when it started.
func (h *Host) Founding() bool { return h.founding }
