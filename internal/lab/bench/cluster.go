package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// retryEvery is the wait between tries of something that raises no event.
const retryEvery = 200 * time.Millisecond

// machine is one part of the hub, across the lives of its process.
type machine struct {
	number     int
	mesh, door *proc.Port
	// child is nil while the machine is down.
	child *proc.Child
	hit   bool
	// past is what its earlier processes used, and now what the present one has.
	past, now proc.Usage
}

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
	_, err = askHub(ctx, b, hub.Ready, proc.None{})
	return id, err
}

func (b *Bench) doors() (addrs []string) {
	for _, m := range b.machines {
		addrs = append(addrs, m.door.Addr)
	}
	return addrs
}

// boot starts a machine's process.
func (b *Bench) boot(ctx context.Context, m *machine, first bool) (ln.NodeID, error) {
	name := fmt.Sprint("hub-", m.number)
	child, err := b.start(name, proc.Spec{Role: hub.Role, Cores: b.hubCPUs, Threads: b.hubThreads})
	if err != nil {
		return ln.NodeID{}, err
	}
	cfg := hub.Config{
		Seed: b.Plan.Seed, Dir: b.dataDir(name), Format: first, Self: m.number, PeerAddrs: b.doors(),
		Shards: b.HubShards, Policy: policy, Chain: b.access,
	}
	for _, other := range b.machines {
		cfg.MeshAddrs = append(cfg.MeshAddrs, other.mesh.Addr)
	}
	id, err := hub.Start.Call(ctx, child, cfg)
	b.locked(func() { m.child = child })
	return id, err
}

// halt kills a machine's process, first saving what only that process knows.
func (b *Bench) halt(ctx context.Context, m *machine) {
	b.watchHub(ctx)
	b.measure()
	var child *proc.Child
	b.locked(func() {
		child, m.child, m.hit = m.child, nil, true
		m.past, m.now = m.total(), proc.Usage{}
	})
	b.kill(child)
}

func (m *machine) total() proc.Usage {
	return proc.Usage{CPU: m.past.CPU + m.now.CPU, DiskBytes: m.past.DiskBytes + m.now.DiskBytes, PeakRSS: max(m.past.PeakRSS, m.now.PeakRSS)}
}

// live returns the process of each machine that is up.
func (b *Bench) live() map[*machine]*proc.Child {
	up := map[*machine]*proc.Child{}
	b.locked(func() {
		for _, m := range b.machines {
			if m.child != nil {
				up[m] = m.child
			}
		}
	})
	return up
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
		sum.CPU, sum.DiskBytes = sum.CPU+total.CPU, sum.DiskBytes+total.DiskBytes
		b.run.PeakRSS += total.PeakRSS
	}
	return sum
}

// watchHub fetches the machines' events, so that they outlive the processes.
func (b *Bench) watchHub(ctx context.Context) {
	var all sync.WaitGroup
	for _, child := range b.live() {
		all.Go(func() {
			// Events are handed over once, so the call is not abandoned. It fails only with its process.
			if seen, err := hub.Watch.Call(context.WithoutCancel(ctx), child, b.clock); err == nil {
				b.locked(func() { b.run.Watched.Add(seen) })
			}
		})
	}
	all.Wait()
}

// askHub calls any machine that is up, and again if it goes down or the refusal is retryable.
func askHub[A, R any](ctx context.Context, b *Bench, method proc.Method[A, R], args A) (answer R, err error) {
	err = poll(ctx, retryEvery, func() (bool, error) {
		for _, child := range b.live() {
			var err error
			answer, err = method.Call(ctx, child, args)
			refusal, refused := errors.AsType[*op.Error](err)
			if !errors.Is(err, proc.ErrGone) && (!refused || !refusal.Code.Retryable()) {
				return true, err
			}
		}
		return false, nil
	})
	return answer, err
}

// askPeers calls every peer process at once.
func askPeers[A, R any](ctx context.Context, b *Bench, method proc.Method[A, R], args A) ([]R, error) {
	answers := make([]R, len(b.peers))
	return answers, inParallel(ctx, len(b.peers), len(b.peers), func(ctx context.Context, i int) (err error) {
		answers[i], err = method.Call(ctx, b.peers[i], args)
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
