package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// A fault that names a step waits for stepQuorum members at most, and for stepPatience.
const (
	stepQuorum   = 150
	stepPatience = 20 * time.Second
)

// cueFault says when the nth fault's time has come, and records what it did.
func (l *lead) cueFault(ctx context.Context, n int) error {
	if !l.clock.Until(ctx, l.Plan.Faults[n].At) {
		return nil
	}
	if err := cmp.Or(l.awaitEarlierSteps(ctx, n), l.awaitStep(ctx, n)); err != nil {
		return fmt.Errorf("fault %d: %w", n+1, err)
	}
	var f fault
	if err := poll(ctx, stepPoll, func() (ok bool, err error) {
		c := cue{Fault: n, Settler: nobody}
		for machine, s := range l.statuses() {
			if s.Settling {
				c.Settler = machine
			}
		}
		// The cues must reach the board in the order in which they were resolved.
		l.locked(func() {
			c.At = l.clock.Now()
			if f, ok = l.resolve(c, l.cued); ok && !l.isDrained {
				l.cued, err = append(l.cued, f), cues.Post(ctx, l.board, n, c)
			}
		})
		return ok, err
	}); err != nil {
		return err
	}
	did, err := strikes.Of(n).Gather(ctx, l.board, l.strikers(f))
	if err != nil {
		return err
	}
	l.say("fault: %s hits %s", f.Kind, describe(f, sumOf(did)))
	if l.clock.Until(ctx, f.span.End) {
		l.say("fault: %s is over", f.Kind)
	}
	return nil
}

// strikers counts the hosts that play a fault.
func (l *lead) strikers(f fault) int {
	switch {
	case f.Kind == workload.Drop:
		return l.PeerHosts
	case f.machine == record.Every:
		return l.HubMachines
	}
	return len(f.victims())
}

func sumOf(all []strike) (sum strike) {
	for _, s := range all {
		sum = strike{sum.Unflushed + s.Unflushed, sum.Phones + s.Phones}
	}
	return sum
}

func describe(f fault, did strike) string {
	whom := fmt.Sprint("hub machine ", f.machine)
	if f.Kind == workload.Drop {
		return count(did.Phones, "phone")
	} else if f.machine == record.Every {
		whom = "every hub machine"
	} else if f.Zone {
		whom = fmt.Sprint("the zone of hub machines ", f.zone)
	}
	if did.Unflushed > 0 {
		whom += fmt.Sprintf(", which loses %d bytes that were not flushed", did.Unflushed)
	}
	return whom
}

// awaitStep waits until enough members have taken the nth fault's step, if it has one.
func (l *lead) awaitStep(ctx context.Context, n int) error {
	f := l.Plan.Faults[n]
	if f.Step == "" {
		return nil
	}
	ctx, cancel := context.WithDeadlineCause(ctx, l.clock.Zero.Add(f.At+stepPatience),
		fmt.Errorf("too few members took the step %s within %v", f.Step, stepPatience))
	defer cancel()
	taken := make([]int, l.PeerHosts)
	l.tasks.Go(func() {
		// It ends with the context, or with the board, and then so does the wait.
		_ = stepsTaken.Of(n).Follow(ctx, l.board, func(c stepCount) error {
			l.locked(func() { taken[c.Host] = c.Members })
			return nil
		})
	})
	return poll(ctx, stepPoll, func() (bool, error) {
		need := stepQuorum
		for _, w := range l.Plan.Waves {
			if w.At <= l.clock.Now() {
				need = min(stepQuorum, max(1, ceilDiv(len(w.Members), 2)))
			}
		}
		l.locked(func() {
			for _, members := range taken {
				need -= members
			}
		})
		return need <= 0, nil
	})
}
