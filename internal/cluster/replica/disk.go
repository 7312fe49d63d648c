package replica

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/sys/bell"
)

// until calls work at each ring, until it fails or the Host stops.
func (h *Host) until(s bell.Bell, work func() error) {
	for {
		select {
		case <-s:
		case <-h.stopping:
			return
		}
		if err := work(); err != nil {
			h.stop(err)
			return
		}
	}
}

// flushLog is the group commit: whatever is appended during one flush goes out in the next.
func (h *Host) flushLog() {
	// Replicas log the same bytes, and would otherwise all be busy with a checkpoint at once.
	third := int64(h.cfg.Self % 3)
	early, began, life := third, time.Now(), h.cfg.SegmentLife+h.cfg.SegmentLife*time.Duration(third)/10
	h.until(h.appended, func() error {
		length := h.segmentBytes()
		h.log.EndAt(length - min(length, h.cfg.LongSegmentBytes)*early/3)
		// What a burst left in memory would otherwise stay there for as long as the machine is quiet.
		if time.Since(began) >= life && length <= h.cfg.LongSegmentBytes {
			h.log.EndAt(0)
		}
		segment := h.log.Segment()
		err := h.fitness.flushes.time(h.log.Flush)
		if h.log.Segment() != segment {
			early, began = 0, time.Now()
			h.rotated.Ring()
		}
		return err
	})
}

// segmentBytes is how long the segment may grow. A checkpoint writes each busy key once, however often that has changed,
// so a rarer one costs a payment less. The disk must have room for this segment, the next and a spare.
func (h *Host) segmentBytes() int64 {
	cfg, space, unsaved := &h.cfg, h.Space(), h.meter.UnsavedBytes.Load()
	fits := func(length int64) bool { return space.Free >= space.Needed+3*length }
	s := h.saving.Load()
	// A checkpoint that a rush has slowed must not have to hurry once that is over.
	rushed := h.rushed.Load() || s != nil && s.length > cfg.LongSegmentBytes
	switch {
	case rushed && unsaved <= 2*cfg.SegmentBytes && fits(cfg.RushSegmentBytes):
		return cfg.RushSegmentBytes
	case unsaved <= cfg.SegmentBytes*3/2 && fits(cfg.LongSegmentBytes):
		return cfg.LongSegmentBytes
	}
	return min(cfg.SegmentBytes, space.longestSegment())
}

// Logged counts the bytes of records that this machine has logged since it started.
func (h *Host) Logged() int64 { return h.log.Logged() }

func (h *Host) runJobs() {
	h.until(h.jobs.ready, func() error {
		for _, job := range h.jobs.take(nil) {
			if err := job(); err != nil {
				return err
			}
			h.chores.Add(-1)
		}
		return nil
	})
}

// saving says where the log was when a checkpoint began, and how long that segment was to grow.
type saving struct {
	segment        uint64
	logged, length int64
}

// Checkpointing reports whether a checkpoint is under way.
func (h *Host) Checkpointing() bool { return h.saving.Load() != nil }

// urgency has a checkpoint done well before the next is due, and at once if other work waits behind it.
func (h *Host) urgency() float64 {
	s := h.saving.Load()
	if s == nil || h.chores.Load() > 1 || h.log.Segment() != s.segment || h.stopped() {
		return 1
	}
	return float64(h.log.Logged()-s.logged) / (0.75 * float64(s.length))
}

// leastBacklog keeps a log of small segments from stopping for every checkpoint.
const leastBacklog = 64 << 20

// backlogged reports whether the log has run too far ahead of the checkpoint under way, which is paced to end well before that.
func (h *Host) backlogged() bool {
	s := h.saving.Load()
	return s != nil && h.log.Logged()-s.logged > max(s.length+h.cfg.SegmentBytes/2, leastBacklog)
}

// Checkpoint moves the applied records into the DB, and then deletes the closed segments. The Host calls it whenever a
// segment ends. Any other call must return before the Host is closed.
func (h *Host) Checkpoint() error {
	h.checkpointing.Lock()
	defer h.checkpointing.Unlock()
	segment := h.log.Segment()
	// If it is memory that has ended the segment, the next will be about as long.
	logged := h.log.Logged()
	h.saving.Store(&saving{segment, logged, max(h.segmentBytes(), min(logged-h.saved, h.cfg.LongSegmentBytes))})
	h.saved = logged
	defer func() {
		h.saving.Store(nil)
		for _, w := range h.workers {
			w.inputs.ready.Ring() // It may have been backlogged.
		}
	}()
	for _, w := range h.workers {
		saved := bell.New()
		w.Resume(core.Chore(func(c *core.Core) { c.Checkpoint(saved.Ring) }))
		select {
		case <-saved:
		case <-h.stopping:
			return nil
		}
	}
	h.chores.Add(1)
	defer h.chores.Add(-1)
	if err := h.db.SetLogStart(segment); err != nil {
		return err
	}
	if err := h.db.Sync(); err != nil {
		return err
	}
	return h.log.DropBefore(segment)
}
