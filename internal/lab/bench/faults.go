package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// stepPoll is how often a fault that waits for a step looks again.
const stepPoll = 2 * time.Millisecond

// fault is one of the workload's, once it has been cued.
type fault struct {
	workload.Fault
	number int
	// machine is the one that it hits, or record.Every.
	machine int
	// zone has all that it hits, if that is the machine's zone.
	zone []int
	span workload.Span
}

func (f fault) cutsPower() bool {
	return slices.Contains([]workload.FaultKind{workload.Kill, workload.Sigkill, workload.Wipe, workload.Rollback}, f.Kind)
}

func (f fault) isBlackout() bool { return f.cutsPower() && f.machine == record.Every }

// undoesAll reports whether every disk goes back, which takes them all to when they were formatted. Each
// machine's own earliest image is from a moment of its own, and the hub may rightly stop at the difference.
func (f fault) undoesAll() bool { return f.Kind == workload.Rollback && f.isBlackout() }

func (f fault) hits(machine int) bool {
	return f.Kind != workload.Drop && (f.machine == machine || f.machine == record.Every || slices.Contains(f.zone, machine))
}

// victims returns the machines that it hits, or only record.Every.
func (f fault) victims() []int {
	if f.Zone {
		return f.zone
	}
	return []int{f.machine}
}

func (f fault) rand(seed int64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(seed), uint64(f.number)))
}

// resolve works out a fault from the workload, its cue and the faults cued before it, so that every host
// comes to the same. It reports false if the fault needs a machine that is running, and none is.
func (h *host) resolve(c cue, earlier []fault) (fault, bool) {
	f := fault{Fault: h.file.Faults[c.Fault], number: c.Fault, machine: record.Every, span: workload.Span{Start: c.At, End: workload.Forever}}
	if f.For != workload.Forever {
		f.span.End = max(c.At, min(c.At+f.For, h.file.Duration))
	}
	if !hitsOneMachine(f.Fault) {
		return f, true
	}
	if f.Kind.Resizes() {
		f.machine, f.span.End = 0, c.At
		return f, true
	}
	if f.Kind.IsPlanned() {
		f.machine, f.span.End = nextToChange(f.Kind, h.HubMachines, earlier), c.At
		return f, true
	}
	var running, fresh []int
	for m := range h.serving(earlier) {
		if slices.ContainsFunc(earlier, func(e fault) bool {
			return e.hits(m) && (e.cutsPower() || e.Kind == workload.Pause) && e.span.Contains(c.At)
		}) {
			continue
		}
		running = append(running, m)
		if !slices.ContainsFunc(earlier, func(e fault) bool { return e.machine == m }) {
			fresh = append(fresh, m)
		}
	}
	switch {
	case f.Target == workload.TargetSettler && slices.Contains(running, c.Settler):
		f.machine = c.Settler
	case len(fresh) > 0:
		f.machine = fresh[f.rand(h.file.Seed).IntN(len(fresh))]
	case len(running) > 0:
		f.machine = running[f.rand(h.file.Seed).IntN(len(running))]
	}
	if f.Zone {
		f.zone = h.file.Hub.ZoneOf(f.machine)
	}
	return f, len(running) > 0
}

// eachFault passes on each fault as it is cued.
func (h *host) eachFault(ctx context.Context, play func(fault)) error {
	var earlier []fault
	return cues.Follow(ctx, h.board, func(c cue) error {
		f, _ := h.resolve(c, earlier) // the lead cues a fault only when it can be played
		earlier = append(earlier, f)
		play(f)
		return nil
	})
}

// awaitEnd waits until a fault's time is up. A blackout must also have reached every machine, unless
// some may have been lost to a fault from outside.
func (h *host) awaitEnd(ctx context.Context, f fault) (err error) {
	h.clock.Until(ctx, f.span.End)
	if f.isBlackout() && !h.Outside {
		_, err = strikes.Of(f.number).Gather(ctx, h.board, h.HubMachines)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
