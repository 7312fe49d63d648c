package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/headroom"
	"harborlane.example/spliced/internal/lab/disk"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/ln"
)

const (
	// rollbackAge is how old a disk is that has been rolled back, give or take imageEvery.
	rollbackAge = 30 * time.Second
	imageEvery  = 500 * time.Millisecond
)

// machine is one part of the hub, across the lives of its process.
type machine struct {
	number     int
	mesh, door *proc.Port
	// turn lets one fault at a time change the machine, and guards images.
	turn   sync.Mutex
	images []image

	// The Bench's mutex guards the rest. child is nil while the machine is down.
	child                *proc.Child
	started, paused, hit bool
	// Faults can overlap, so these count or list the ones in force.
	off, partitions, shut int
	flushes               []time.Duration
	// reach is nil unless the operator can use the machine, and ends when that is no longer so.
	reach context.Context
	lose  context.CancelFunc
	// past is what its earlier processes used, and now what the present one has.
	past, now proc.Usage
	heap      headroom.Heap
}

// image is a machine's disk from some time on.
type image struct {
	disk.Image
	at time.Time
}

func (m *machine) name() string { return fmt.Sprint("hub-", m.number) }

// alter changes a machine's fields.
func (b *Bench) alter(m *machine, change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	if usable := m.started && !m.paused && m.partitions == 0; usable && m.reach == nil {
		m.reach, m.lose = context.WithCancel(context.Background())
	} else if !usable && m.reach != nil {
		m.lose()
		m.reach = nil
	}
}

// awake returns the machine's process, unless it is down or frozen.
func (b *Bench) awake(m *machine) (child *proc.Child) {
	b.locked(func() {
		if !m.paused {
			child = m.child
		}
	})
	return child
}

// condition changes what is wrong with a machine, and tells its process. The caller has the turn.
func (b *Bench) condition(ctx context.Context, m *machine, change func()) error {
	var c hub.Conditions
	b.alter(m, func() {
		change()
		c = hub.Conditions{Flush: slices.Max(append(m.flushes, 0)), Partitioned: m.partitions > 0, Shut: m.shut > 0}
	})
	child := b.awake(m)
	if child == nil {
		return nil
	}
	_, err := hub.Set.Call(ctx, child, c)
	return err
}

// boot starts a machine's process unless a fault still keeps it off. It is no error if the next one
// cuts the start short.
func (b *Bench) boot(ctx context.Context, m *machine, first bool) (id ln.NodeID, err error) {
	child, err := b.mount(ctx, m)
	if child == nil || err != nil {
		return id, err
	}
	cfg := hub.Config{Seed: b.Plan.Seed, Format: first, Self: m.number, PeerAddrs: b.doors(), Shards: b.HubShards, Workers: b.HubWorkers, Policy: policy, Chain: b.access}
	for _, other := range b.machines {
		cfg.MeshAddrs = append(cfg.MeshAddrs, other.mesh.Addr)
	}
	id, err = hub.Start.Call(ctx, child, cfg)
	b.alter(m, func() {
		if m.child == child {
			m.started = err == nil
		} else {
			err = nil
		}
	})
	return id, err
}

func (b *Bench) mount(ctx context.Context, m *machine) (*proc.Child, error) {
	m.turn.Lock()
	defer m.turn.Unlock()
	var due bool
	if b.locked(func() { due = m.off == 0 && m.child == nil }); !due {
		return nil, nil
	}
	child, err := b.start(m.name(), proc.Spec{Role: hub.Role, Cores: b.hubCPUs, Threads: b.hubThreads, Headroom: int64(b.hubThreads) * hubHeadroom})
	if err != nil {
		return nil, err
	}
	if _, err := hub.Mount.Call(ctx, child, b.dataDir(m.name())); err != nil {
		return nil, err
	}
	return child, b.condition(ctx, m, func() { m.child = child })
}

// powerOff ends a machine's process, and leaves it the disk that the kind of fault calls for. It
// returns how many bytes had been written and not flushed. The caller has the turn.
func (b *Bench) powerOff(ctx context.Context, m *machine, kind workload.FaultKind) (unflushed int64, err error) {
	var child *proc.Child
	if b.locked(func() { m.off, child = m.off+1, m.child }); child == nil {
		return 0, nil
	}
	// Only the process knows what it has flushed and what it has seen, so a frozen one wakes to say.
	child.Freeze(false)
	var left disk.Image
	if kind != workload.Sigkill {
		if left, err = hub.Cut.Call(ctx, child, proc.None{}); err != nil {
			return 0, err
		}
	}
	b.measure()
	b.watch(ctx, m, child)
	b.alter(m, func() {
		m.child, m.started, m.paused = nil, false, false
		m.past, m.now, m.heap = m.total(), proc.Usage{}, headroom.Heap{}
	})
	b.kill(child)

	next := left
	switch kind {
	case workload.Sigkill:
		return 0, nil
	case workload.Wipe:
		next = disk.Image{}
	case workload.Rollback:
		if err = m.forgetImages(); len(m.images) > 0 {
			next = m.images[0].Image
		}
	}
	return left.Unflushed, errors.Join(err, next.Restore(b.dataDir(m.name())), left.Discard())
}

// forgetImages leaves first the image that a rollback would restore now.
func (m *machine) forgetImages() (err error) {
	for ; len(m.images) > 1 && time.Since(m.images[1].at) >= rollbackAge; m.images = m.images[1:] {
		err = errors.Join(err, m.images[0].Discard())
	}
	return err
}

// keepImages notes what is on a machine's disk, until the context ends.
func (b *Bench) keepImages(ctx context.Context, m *machine) {
	err := poll(ctx, imageEvery, func() (bool, error) {
		m.turn.Lock()
		defer m.turn.Unlock()
		child := b.awake(m)
		if child == nil {
			return false, nil
		}
		taken, err := hub.Snapshot.Call(ctx, child, proc.None{})
		m.images = append(m.images, image{taken, time.Now()})
		return false, errors.Join(err, m.forgetImages())
	})
	if !errors.Is(err, proc.ErrGone) {
		b.abort(err)
	}
}
