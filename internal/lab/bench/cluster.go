package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// retryEvery is the wait between tries of something that raises no event.
const retryEvery = 200 * time.Millisecond

func (b *Bench) startHub(ctx context.Context) (id ln.NodeID, err error) {
	for n := range b.HubMachines {
		m := &machine{number: n}
		if m.mesh, err = proc.ReservePort(); err != nil {
			return id, err
		}
		if m.door, err = proc.ReservePort(); err != nil {
			return id, errors.Join(err, m.mesh.Close())
		}
		b.machines = append(b.machines, m)
	}
	for _, m := range b.machines {
		if id, err = b.boot(ctx, m, true); err != nil {
			return id, err
		}
	}
	if slices.ContainsFunc(b.Plan.Faults, func(f workload.Fault) bool { return f.Kind == workload.Rollback }) {
		for _, m := range b.machines {
			b.helpers.Go(func() { b.keepImages(b.whole, m) })
		}
	}
	_, err = askHub(ctx, b, hub.Ready, proc.None{})
	return id, err
}

func (b *Bench) doors() (addrs []string) {
	for _, m := range b.machines {
		addrs = append(addrs, m.door.Addr)
	}
	return addrs
}

func (m *machine) total() proc.Usage {
	return proc.Usage{
		CPU: m.past.CPU + m.now.CPU, Wait: m.past.Wait + m.now.Wait,
		DiskBytes: m.past.DiskBytes + m.now.DiskBytes, PeakRSS: max(m.past.PeakRSS, m.now.PeakRSS),
	}
}

// line is the operator's way to a machine. It is lost if the machine dies, freezes or is cut off.
type line struct {
	*machine
	child *proc.Child
	reach context.Context
}

// usable returns a line to each machine that can answer.
func (b *Bench) usable() (lines []line) {
	b.locked(func() {
		for _, m := range b.machines {
			if m.reach != nil {
				lines = append(lines, line{m, m.child, m.reach})
			}
		}
	})
	return lines
}

// ask calls one machine. It fails with proc.ErrGone if the line is lost.
func ask[A, R any](ctx context.Context, l line, method proc.Method[A, R], args A) (R, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(l.reach, func() { cancel(proc.ErrGone) })()
	return method.Call(ctx, l.child, args)
}

// measure returns what the hub has used so far.
func (b *Bench) measure() (sum record.Usage) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.run.PeakRSS = 0
	for _, m := range b.machines {
		if m.child != nil {
			// A process that has just died keeps its last figures, and its death ends the run.
			if now, err := m.child.Usage(); err == nil {
				m.now = now
			}
		}
		total := m.total()
		sum.CPU, sum.Wait, sum.DiskBytes = sum.CPU+total.CPU, sum.Wait+total.Wait, sum.DiskBytes+total.DiskBytes
		sum.RSS, sum.Heap, sum.LiveHeap = sum.RSS+m.now.RSS, sum.Heap+m.heap.InUse, sum.LiveHeap+m.heap.Live
		b.run.PeakRSS += total.PeakRSS
	}
	for _, h := range b.peers {
		used, _ := h.child.Usage() // its death ends the run
		sum.PeerCPU += used.CPU
	}
	return sum
}

// watchHub fetches the machines' events, so that they outlive the processes.
func (b *Bench) watchHub(ctx context.Context) {
	var all sync.WaitGroup
	for _, m := range b.machines {
		all.Go(func() {
			// With the turn, the machine cannot freeze in the middle of the call.
			m.turn.Lock()
			defer m.turn.Unlock()
			if child := b.awake(m); child != nil {
				b.watch(ctx, m, child)
			}
		})
	}
	all.Wait()
}

func (b *Bench) watch(ctx context.Context, m *machine, child *proc.Child) {
	// Events are handed over once, so the call is not abandoned. It fails only with its process.
	if seen, err := hub.Watch.Call(context.WithoutCancel(ctx), child, b.clock); err == nil {
		b.locked(func() {
			b.run.Watched.Add(seen.Watched)
			m.heap = seen.Heap
		})
	}
}

// askHub calls any machine that is up, and again if it goes down or the refusal is retryable.
func askHub[A, R any](ctx context.Context, b *Bench, method proc.Method[A, R], args A) (answer R, err error) {
	err = poll(ctx, retryEvery, func() (bool, error) {
		lines := b.usable()
		rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		for _, l := range lines {
			var err error
			answer, err = ask(ctx, l, method, args)
			refusal, refused := errors.AsType[*op.Error](err)
			if !errors.Is(err, proc.ErrGone) && (!refused || !refusal.Code.Retryable()) {
				return true, err
			}
		}
		return false, nil
	})
	return answer, err
}

func (b *Bench) processOf(peer int) *proc.Child { return b.peers[peer%len(b.peers)].child }

// askPeers calls every peer process at once.
func askPeers[A, R any](ctx context.Context, b *Bench, method proc.Method[A, R], args A) ([]R, error) {
	answers := make([]R, len(b.peers))
	return answers, inParallel(ctx, len(b.peers), len(b.peers), func(ctx context.Context, i int) (err error) {
		answers[i], err = method.Call(ctx, b.peers[i].child, args)
		return err
	})
}

// inParallel runs n tasks, at most width at once, until one fails.
func inParallel(ctx context.Context, n, width int, task func(ctx context.Context, i int) error) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(width)
	for i := range n {
		g.Go(func() error { return task(ctx, i) })
	}
	return g.Wait()
}
