package bench

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// injector starts a fault on a machine, and returns what ends it.
type injector func(ctx context.Context, b *Bench, m *machine) (end func(context.Context) error)

// injectors has the faults that the lab can cause. A file that names another is refused.
var injectors = map[workload.FaultKind]injector{workload.Sigkill: sigkill}

func sigkill(ctx context.Context, b *Bench, m *machine) func(context.Context) error {
	b.say("killing hub process %d (pid %d) with SIGKILL", m.number, b.live()[m].PID())
	b.halt(ctx, m)
	return func(ctx context.Context) error {
		b.say("starting hub process %d again", m.number)
		_, err := b.boot(ctx, m, false)
		return err
	}
}

// inject plays one fault from start to end.
func (b *Bench) inject(ctx context.Context, f workload.Fault) error {
	if !b.clock.Until(ctx, f.At) {
		return nil
	}
	m, err := b.aim(ctx, f)
	if err != nil {
		return err
	}
	happened := record.Fault{Kind: f.Kind, Machine: m.number, Span: workload.Span{Start: b.clock.Now(), End: workload.Forever}}
	end := injectors[f.Kind](ctx, b, m)
	if f.For != workload.Forever {
		happened.End = min(happened.Start+f.For, b.Plan.Duration)
	}
	b.locked(func() { b.run.Faults = append(b.run.Faults, happened) })
	if !b.clock.Until(ctx, happened.End) {
		return nil
	}
	return end(ctx)
}

// aim chooses the machine that a fault hits.
func (b *Bench) aim(ctx context.Context, f workload.Fault) (*machine, error) {
	up := b.live()
	if len(up) == 0 {
		return nil, errors.New("a fault found no hub machine running")
	}
	if f.Target == workload.TargetSettler {
		for m, child := range up {
			if leads, err := hub.Settler.Call(ctx, child, proc.None{}); err == nil && leads {
				return m, nil
			}
		}
	}
	pool := slices.SortedFunc(maps.Keys(up), func(x, y *machine) int { return x.number - y.number })
	b.locked(func() {
		if fresh := slices.DeleteFunc(slices.Clone(pool), func(m *machine) bool { return m.hit }); len(fresh) > 0 {
			pool = fresh
		}
	})
	return pool[rand.New(rand.NewPCG(uint64(b.Plan.Seed), uint64(f.At))).IntN(len(pool))], nil
}
