package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const (
	// A fault that names a step waits for stepQuorum members at most, and for stepPatience.
	stepQuorum   = 150
	stepPatience = 20 * time.Second
	stepPoll     = 2 * time.Millisecond
)

// fault is one of the workload's, as it is played.
type fault struct {
	*Bench
	workload.Fault
	rand     *rand.Rand
	machines []*machine
}

// inject plays the nth fault from start to end.
func (b *Bench) inject(ctx context.Context, n int) error {
	defer b.faultsLeft.Add(-1)
	f := &fault{Bench: b, Fault: b.Plan.Faults[n], rand: rand.New(rand.NewPCG(uint64(b.Plan.Seed), uint64(n)))}
	if !b.clock.Until(ctx, f.At) {
		return nil
	}
	if err := f.awaitStep(ctx); err != nil {
		return fmt.Errorf("fault %d: %w", n+1, err)
	}
	happened, whom := record.Fault{Kind: f.Kind, Machine: record.Every}, "every hub machine"
	if f.machines = b.machines; hitsOneMachine(f.Fault) {
		m, err := f.aim(ctx)
		if err != nil {
			return err
		}
		f.machines, happened.Machine, whom = []*machine{m}, m.number, fmt.Sprint("hub machine ", m.number)
	}
	if happened.Span = (workload.Span{Start: b.clock.Now(), End: workload.Forever}); f.For != workload.Forever {
		happened.End = max(happened.Start, min(happened.Start+f.For, b.Plan.Duration))
	}
	var err error
	if f.Kind == workload.Drop {
		whom, err = f.drop(ctx, happened.End)
	} else {
		happened.Unflushed, err = f.strike(ctx)
	}
	if err != nil {
		return err
	}
	b.locked(func() { b.run.Faults = append(b.run.Faults, happened) })
	if happened.Unflushed > 0 {
		whom += fmt.Sprintf(", which loses %d bytes that were not flushed", happened.Unflushed)
	}
	b.say("fault: %s hits %s", f.Kind, whom)
	if f.For == workload.Forever {
		b.abandoned.Store(true)
		return nil
	} else if !b.clock.Until(ctx, happened.End) {
		return nil
	}
	b.say("fault: %s is over", f.Kind)
	return f.end(ctx)
}

// awaitStep waits until enough members have taken the fault's step, if it has one.
func (f *fault) awaitStep(ctx context.Context) error {
	if f.Step == "" {
		return nil
	}
	ctx, cancel := context.WithDeadlineCause(ctx, f.clock.Zero.Add(f.At+stepPatience),
		fmt.Errorf("too few members took the step %s within %v", f.Step, stepPatience))
	defer cancel()
	return poll(ctx, stepPoll, func() (bool, error) {
		need := stepQuorum
		for _, w := range f.Plan.Waves {
			if w.At <= f.clock.Now() {
				need = min(stepQuorum, max(1, ceilDiv(len(w.Members), 2)))
			}
		}
		counts, err := askPeers(ctx, f.Bench, peers.Took, peers.Since{Step: f.Step, At: f.At})
		for _, n := range counts {
			need -= n
		}
		return need <= 0, err
	})
}

// aim chooses the one machine that the fault hits, waiting if none is running.
func (f *fault) aim(ctx context.Context) (chosen *machine, err error) {
	if f.Target == workload.TargetSettler && f.settling.Load() {
		for _, l := range f.usable() {
			if leads, err := ask(ctx, l, hub.Settler, proc.None{}); err == nil && leads {
				chosen = l.machine
			}
		}
	}
	err = poll(ctx, stepPoll, func() (bool, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		pool := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.child == nil || m.paused })
		if fresh := slices.DeleteFunc(slices.Clone(pool), func(m *machine) bool { return m.hit }); len(fresh) > 0 {
			pool = fresh
		}
		if chosen == nil && len(pool) > 0 {
			chosen = pool[f.rand.IntN(len(pool))]
		}
		if chosen != nil {
			chosen.hit = true
		}
		return chosen != nil, nil
	})
	return chosen, err
}

// each acts on all the fault's machines at once, with the turn of each.
func (f *fault) each(ctx context.Context, act func(*machine) error) error {
	return inParallel(ctx, len(f.machines), len(f.machines), func(_ context.Context, i int) error {
		f.machines[i].turn.Lock()
		defer f.machines[i].turn.Unlock()
		return act(f.machines[i])
	})
}

func (f *fault) strike(ctx context.Context) (unflushed int64, err error) {
	var lost atomic.Int64
	err = f.each(ctx, func(m *machine) error {
		switch f.Kind {
		case workload.SlowDisk:
			return f.condition(ctx, m, func() { m.flushes = append(m.flushes, f.Write) })
		case workload.Partition:
			return f.condition(ctx, m, func() { m.partitions++ })
		case workload.Pause:
			return f.freeze(ctx, m, true)
		}
		n, err := f.powerOff(ctx, m, f.Kind)
		lost.Add(n)
		return err
	})
	return lost.Load(), err
}

func (f *fault) freeze(ctx context.Context, m *machine, frozen bool) error {
	return f.condition(ctx, m, func() {
		if m.child != nil {
			m.child.Freeze(frozen)
			m.paused = frozen
		}
	})
}

func (f *fault) end(ctx context.Context) error {
	switch f.Kind {
	case workload.Drop:
		return nil
	case workload.SlowDisk:
		return f.change(ctx, func(m *machine) {
			i := slices.Index(m.flushes, f.Write)
			m.flushes = slices.Delete(m.flushes, i, i+1)
		})
	case workload.Partition:
		return f.change(ctx, func(m *machine) { m.partitions-- })
	case workload.Pause:
		return f.each(ctx, func(m *machine) error { return f.freeze(ctx, m, false) })
	}
	if f.Target == workload.TargetAll {
		return f.recount(ctx)
	}
	return f.powerOn(ctx)
}

func (f *fault) change(ctx context.Context, change func(*machine)) error {
	return f.each(ctx, func(m *machine) error { return f.condition(ctx, m, func() { change(m) }) })
}

// powerOn starts the machines again. A machine that restarts waits to hear from all the others, so
// if one is gone for good, the operator overrides that, as the manual says to after a mere power cut.
func (f *fault) powerOn(ctx context.Context) error {
	return inParallel(ctx, len(f.machines), len(f.machines), func(ctx context.Context, i int) error {
		m := f.machines[i]
		f.locked(func() { m.off-- })
		if _, err := f.boot(ctx, m, false); err != nil || f.Kind != workload.Kill || !f.abandoned.Load() {
			return err
		}
		for _, l := range f.usable() {
			if l.machine != m {
				continue
			}
			if groups, err := ask(ctx, l, hub.Override, proc.None{}); err == nil && groups > 0 {
				f.say("the operator tells hub machine %d to go on without the one that is gone", m.number)
				f.locked(func() { f.run.Overrides++ })
			}
		}
		return nil
	})
}

// recount restarts the whole hub with its doors shut, and reads every channel before any peer can
// remind it of anything. All that the peers had received by then came from before the cut.
func (f *fault) recount(ctx context.Context) error {
	heard, err := askPeers(ctx, f.Bench, peers.Told, proc.None{})
	if err != nil {
		return err
	}
	if err := f.change(ctx, func(m *machine) { m.shut++ }); err != nil {
		return err
	}
	if err := f.powerOn(ctx); err != nil {
		return err
	}
	channels, err := askHub(ctx, f.Bench, hub.ListChannels, &op.ListChannels{})
	if err != nil {
		return err
	}
	told, stored := map[ln.ChannelID]record.Position{}, map[ln.ChannelID]record.Position{}
	for _, some := range heard {
		maps.Copy(told, some)
	}
	for i := range channels {
		stored[channels[i].ID] = record.PositionOf(&channels[i])
	}
	f.locked(func() {
		for _, c := range f.run.Channels {
			f.run.Recounts = append(f.run.Recounts, record.Recount{
				Channel: c.ID, Hub: true, At: f.clock.Now(), Restarted: true, Told: told[c.ID], Stored: stored[c.ID],
			})
		}
	})
	f.say("the hub is back, with %s", count(len(channels), "channel"))
	return f.change(ctx, func(m *machine) { m.shut-- })
}

// drop takes the network from a share of the phones that are connected, and says from how many.
func (f *fault) drop(ctx context.Context, until time.Duration) (string, error) {
	lists, err := askPeers(ctx, f.Bench, peers.Phones, proc.None{})
	if err != nil {
		return "", err
	}
	phones := slices.Sorted(slices.Values(slices.Concat(lists...)))
	f.rand.Shuffle(len(phones), func(i, j int) { phones[i], phones[j] = phones[j], phones[i] })
	phones = phones[:int(math.Round(f.Share*float64(len(phones))))]
	_, err = askPeers(ctx, f.Bench, peers.Drop, peers.Outage{Phones: phones, Until: until})
	return count(len(phones), "phone"), err
}
