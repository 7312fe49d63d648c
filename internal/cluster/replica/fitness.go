package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// fitness is what speaks against this machine as a leader. The workers pass it to their Cores at each turn.
type fitness struct {
	reason atomic.Pointer[string] // nil if none was given
	// diskWait is what a cluster's machine last measured, in nanoseconds.
	diskWait atomic.Int64
	flushes  flushTimer
	health   atomic.Pointer[health] // nil before the first round
}

// SetUnfit says why this machine cannot serve peers well, or with no reason that it can again. While it
// is unfit its leads go to machines that are not, and it is given none.
func (h *Host) SetUnfit(reason string) {
	if reason == "" {
		h.fitness.reason.Store(nil)
	} else {
		h.fitness.reason.Store(&reason)
	}
}

// Unfit says why a machine should not lead, by its own last word. It is empty for one that is fit, or
// cannot be reached.
func (h *Host) Unfit(machine int) string {
	switch {
	case !h.reaches(machine):
		return ""
	case machine != h.cfg.Self:
		return h.heard(machine).Unfit
	case h.DiskHung():
		return fmt.Sprintf("its disk has not answered for %d s", h.diskWait()/time.Second)
	case h.stuckWorker() != nil:
		return "its work on some groups hangs"
	}
	return h.ailment()
}

// ailment is what makes this machine unfit while its disk and workers run.
func (h *Host) ailment() string {
	switch reason := h.fitness.reason.Load(); {
	case h.Space().Low():
		return "its disk is nearly full"
	case h.clock.wrong.Load():
		return "its clock is far from the others'"
	case h.arrivals.unreachable():
		return "neither peers nor the other machines reach its address for peers"
	case h.bypassed():
		return "peers reach it only through the other machines, and not at its own address"
	case reason != nil:
		return *reason
	}
	return ""
}

// reluctant reports whether a machine lets others campaign first.
func (h *Host) reluctant(machine int) bool {
	return h.Unfit(machine) != "" || h.Verdict(machine).Slow != ""
}

// DiskHung reports whether this machine's disk has been at one operation for seconds.
func (h *Host) DiskHung() bool { return h.diskWait() >= core.HungAfter }

func (h *Host) diskWait() time.Duration {
	if h.cfg.clustered() {
		return time.Duration(h.fitness.diskWait.Load())
	}
	return h.disk.Wait()
}

// measureDisk runs every watchEvery. It does not hold against the disk a time in which the process was frozen.
func (h *Host) measureDisk() {
	was := h.DiskHung()
	h.fitness.diskWait.Store(int64(min(h.disk.Wait(), h.diskWait()+2*watchEvery)))
	if !was && h.DiskHung() {
		// The log's own file may be on that disk.
		go h.cfg.Log.Warn("the disk does not answer", "directory", h.cfg.Dir)
	}
}
