package replica

import (
	"math"
	"time"
)

const (
	measureSpaceEvery = time.Second
	// A machine leaves room for the log to run ahead of its checkpoints, for a checkpoint, and for a
	// compaction, which grows with the store up to a bound.
	spareSegments, storeSharePerCompaction, largestCompaction = 4, 10, 4 << 30
	// The log holds up to three segments, and a checkpoint and a start need room beside them.
	segmentsInFreeSpace, shortestSegment = 8, 256 << 10
)

// Space is in bytes. It is all zero if the file system does not say.
type Space struct {
	Size, Free int64
	// Needed is what the machine wants free, to finish the payments in flight and to watch the chain.
	Needed int64
	// Ballast is what it has set aside besides, for its next start.
	Ballast int64
}

// Low reports whether less is free than is needed.
func (s Space) Low() bool { return s.Free < s.Needed }

// longestSegment keeps the log from filling a low disk. Each flush takes a block, so even reads would, and the next start needs room.
func (s Space) longestSegment() int64 {
	if s.Size == 0 {
		return math.MaxInt64
	}
	return max(s.Free/segmentsInFreeSpace, shortestSegment)
}

// Space returns what was last measured of the data directory's file system.
func (h *Host) Space() Space { return *h.space.Load() }

// ShortOfSpace reports whether this machine should begin no payment. That is so if its own disk is low, or if
// another's is and the hub could not go on without that one.
func (h *Host) ShortOfSpace() bool { return h.shortOfSpace.Load() }

func (c *Config) leastSpace() int64 { return spareSegments*c.SegmentBytes + c.CacheBytes }

func compactionBytes(stored int64) int64 {
	return min(stored/storeSharePerCompaction, largestCompaction)
}

func (h *Host) watchSpace() {
	ticker := time.NewTicker(measureSpaceEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			h.measureSpace()
		case <-h.stopping:
			return
		}
	}
}

func (h *Host) measureSpace() {
	var space Space
	if usage, err := h.disk.GetDiskUsage(h.cfg.Dir); err == nil && usage.TotalBytes > 0 {
		space = Space{Size: int64(usage.TotalBytes), Free: int64(usage.AvailBytes), Needed: h.cfg.leastSpace() + compactionBytes(h.db.Bytes())}
	}
	space.Ballast = h.growBallast(space)
	h.space.Store(&space)
	short := space.Low() || h.cfg.clustered() && h.othersRunOut()
	if was := h.shortOfSpace.Swap(short); short && !was {
		h.cfg.Log.Warn("refusing new payments for want of disk space", "directory", h.cfg.Dir, "free_bytes", space.Free, "needed_bytes", space.Needed)
	}
}

// othersRunOut reports whether a low disk that failed would leave some group without a majority.
func (h *Host) othersRunOut() bool {
	c := h.pulses.crews.Load()
	if c == nil {
		return false
	}
	for _, voters := range c.voters {
		low, away := 0, 0
		for _, machine := range voters.List() {
			switch {
			case machine == h.cfg.Self:
			case !h.reaches(machine):
				away++
			case h.heard(machine).DiskLow:
				low++
			}
		}
		if low > 0 && voters.Len()-low-away < voters.Majority() {
			return true
		}
	}
	return false
}
