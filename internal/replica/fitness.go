package replica

import (
	"sync/atomic"

	"harborlane.example/spliced/internal/replica/core"
)

// fitness is what speaks against this machine as a leader.
type fitness struct {
	reason atomic.Pointer[string]
}

// SetUnfit says why this machine cannot serve peers well, or with no reason that it can again. While it
// is unfit its leads go to machines that are not, and it is given none. Repeating a call costs nothing.
func (h *Host) SetUnfit(reason string) {
	was := h.fitness.reason.Swap(&reason)
	if (was != nil && *was != "") == (reason != "") {
		return
	}
	for _, w := range h.workers {
		w.Resume(core.Do(func(c *core.Core) { c.SetUnfit(h.givenReason() != "") }))
	}
}

func (h *Host) givenReason() string {
	if reason := h.fitness.reason.Load(); reason != nil {
		return *reason
	}
	return ""
}

// Unfit says why a machine should not lead, by its own last word. It is empty for one that is fit, or
// cannot be reached.
func (h *Host) Unfit(machine int) string {
	switch {
	case machine == h.cfg.Self:
		return h.givenReason()
	case h.Linked(machine):
		return h.heard(machine).Unfit
	}
	return ""
}
