package bench

import (
	"context"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/workload"
)

// The steps of a rolling upgrade are played as faults, but excuse no payment. As the manual asks, the operator takes
// one at a time, and only once the cluster is settled. So a step may come later than its workload says.

// nextToChange returns the first machine that an upgrade or a downgrade has yet to reach, or else the first of all.
func nextToChange(kind workload.FaultKind, machines int, earlier []fault) int {
	upgraded := make([]bool, machines)
	for _, e := range earlier {
		if e.Kind.Restarts() {
			upgraded[e.machine] = e.Kind == workload.Upgrade
		}
	}
	for machine := range upgraded {
		if upgraded[machine] != (kind == workload.Upgrade) {
			return machine
		}
	}
	return 0
}

// awaitEarlierSteps holds the nth fault back, if it is a step of an upgrade, until the step before it is done.
func (l *lead) awaitEarlierSteps(ctx context.Context, n int) error {
	for earlier := n - 1; earlier >= 0 && l.Plan.Faults[n].Kind.IsPlanned(); earlier-- {
		if l.Plan.Faults[earlier].Kind.IsPlanned() {
			_, err := strikes.Of(earlier).Gather(ctx, l.board, 1)
			return err
		}
	}
	return nil
}

func (m *machine) playPlanned(ctx context.Context, f fault) error {
	err := m.insist(ctx, hub.CheckSettled)
	if err != nil {
		return err
	}
	m.say("the cluster is settled, and the operator begins to %s at hub machine %d", f.Kind, m.number)
	switch {
	case f.Kind == workload.Finalize:
		err = m.insist(ctx, hub.Finalize)
	case f.Kind.Resizes():
		err = m.resize(ctx, f)
	default:
		err = m.changeProgram(ctx, f)
	}
	if err != nil {
		return err
	}
	return strikes.Of(f.number).Post(ctx, m.board, m.name, strike{})
}

func (m *machine) changeProgram(ctx context.Context, f fault) error {
	m.locked(func() { m.upgraded = f.Kind == workload.Upgrade })
	m.stopCleanly(ctx)
	if _, err := m.powerOff(ctx, f); err != nil {
		return err
	}
	return m.powerOn(ctx, f)
}

// stopCleanly does what SIGTERM does, but leaves the process to be questioned. It does not take the turn, so that a
// power cut can come in the middle.
func (m *machine) stopCleanly(ctx context.Context) {
	var child *proc.Child
	m.alter(func() {
		if m.started {
			child, m.started = m.child, false
		}
	})
	if child != nil {
		_, _ = hub.Stop.Call(ctx, child, proc.None{}) // A stop that fails ends the process, and so the run.
	}
}

// program is the one that the machine is to run, or empty for the lab's own.
func (m *machine) program() string {
	path := m.HubProgram
	m.locked(func() {
		if m.upgraded {
			path = m.NextProgram
		}
	})
	return path
}

// insist repeats an operator's command, across power cuts, until it succeeds.
func (m *machine) insist(ctx context.Context, command proc.Method[proc.None, proc.None]) error {
	_, err := insistOn(ctx, m, command, proc.None{})
	return err
}

func insistOn[R, A any](ctx context.Context, m *machine, command proc.Method[R, A], request R) (answer A, _ error) {
	err := poll(ctx, retryEvery, func() (bool, error) {
		child := m.awake()
		if child == nil {
			return false, nil
		}
		var refusal error
		answer, refusal = command.Call(ctx, child, request)
		return refusal == nil, nil
	})
	return answer, err
}
