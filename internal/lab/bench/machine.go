package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/sys/bell"
	"harborlane.example/spliced/internal/sys/gctuner"
)

// machine is a hub host: one part of the hub, across the lives of its process.
type machine struct {
	*host
	number int
	// starts counts the earlier starts of this host in the run.
	starts int
	config hub.Config
	ports  []*proc.Port
	// channels is set before the clock is.
	channels []record.Channel
	// turn lets one thing at a time change or question the process, and guards images.
	turn   sync.Mutex
	images []image
	// changed makes the next pulse leave at once.
	changed bell.Bell

	// The host's mutex guards the rest. child is nil while the machine is down.
	child                  *proc.Child
	access                 hub.Access
	started, paused, leads bool
	// upgraded says that it runs the next release.
	upgraded bool
	// Faults can overlap, so these count or list the ones in force.
	off, shut   int
	afflictions []fault
	// abandoned says that a fault has taken some machine for good.
	abandoned bool
	// office is nil unless the operator works here, and ends when that is no longer so.
	office context.Context
	leave  context.CancelFunc
	// past is what its earlier processes used, and now what the present one has.
	past, now proc.Usage
	heap      gctuner.Heap
	// pastCounts and counts are the like of what they counted themselves.
	pastCounts, counts record.Counters
	standing           record.Standing
	// unsent is the next pulse.
	unsent pulse
}

func newMachine(b *Bench, number int) *machine {
	return &machine{host: newHost(b, fmt.Sprint("hub-", number)), number: number, changed: bell.New()}
}

func (m *machine) play(ctx context.Context) (*audit.Result, error) {
	defer func() {
		for _, port := range m.ports {
			port.Close()
		}
	}()
	return m.follow(ctx, func(ctx context.Context) error {
		if err := m.join(ctx); err != nil {
			return err
		}
		if m.number >= m.founders() {
			m.locked(func() { m.off++ })
			m.spawn(m.serveWhileNeeded)
		}
		for _, task := range []func(context.Context) error{
			m.setUpClock, m.keepWatch, m.operate, m.keepImages, m.keepGauging, m.onceBegun(m.sendPulses), m.onceBegun(m.keepBeat),
			m.onceBegun(m.keepMeter), m.onceBegun(m.playFaults), m.onceBegun(m.profile), m.onceBegun(m.timeListings),
			m.onceBegun(m.keepScraping),
		} {
			m.spawn(task)
		}
		return m.boot(ctx, m.starts == 0)
	})
}

// join makes the host known, and learns of the others.
func (m *machine) join(ctx context.Context) (err error) {
	earlier, err := starts.Of(m.number).All(ctx, m.board)
	if err != nil {
		return err
	}
	entries, _ := os.ReadDir(m.dataDir(m.name))
	m.starts = len(earlier)
	if m.starts > 0 && !m.Outside {
		return errors.New("a hub host with this index has been started before, which needs --outside")
	} else if m.starts == 0 && len(entries) > 0 {
		return fmt.Errorf("dir: %q holds the disk of another run", m.Dir)
	}
	if err := m.warmMemory(); err != nil {
		return err
	}
	self := hubHost{Index: m.number, Cores: len(m.hubCPUs), Mesh: m.Listen, Door: nextPort(m.Listen), Curve: curve.Backend()}
	self.FileSystem, err = proc.FileSystem(m.Dir)
	if err != nil {
		return err
	}
	for _, addr := range []*string{&self.Mesh, &self.Door} {
		if *addr == "" {
			port, err := proc.ReservePort()
			if err != nil {
				return err
			}
			m.ports, *addr = append(m.ports, port), port.Addr
		}
	}
	if err := errors.Join(starts.Of(m.number).Post(ctx, m.board, m.starts, time.Now()), hubHosts.Post(ctx, m.board, m.number, self)); err != nil {
		return err
	}
	hubs, err := m.hubs(ctx)
	if err != nil {
		return err
	}
	m.config = hub.Config{Seed: m.file.Seed, Dir: config.Dir(m.dataDir(m.name)), Self: m.number, Shards: m.HubShards, Workers: m.HubWorkers, LinkKBs: m.HubLinkKBs}
	m.config.MayLag, m.config.MayStall = m.file.Has(workload.SlowLink), m.file.Has(workload.ChainUnsynced)
	m.config.Sell, m.config.Layout = len(m.file.Intakes) > 0, m.file.Hub
	m.config.Founders, m.config.Phases = m.founders(), m.Phases
	if err := m.namePeers(ctx); err != nil {
		return err
	}
	for _, h := range hubs {
		m.config.MeshAddrs, m.config.PeerAddrs = append(m.config.MeshAddrs, h.Mesh), append(m.config.PeerAddrs, h.Door)
	}
	m.config.Chain, err = chainAt.Await(ctx, m.board, only)
	if err != nil {
		return err
	}
	// A machine that returns does nothing that its record would not show.
	if again, err := zero.Has(ctx, m.board, only); err != nil || !again {
		return err
	}
	return m.setUpClock(ctx)
}

func (m *machine) setUpClock(ctx context.Context) (err error) {
	if m.hasBegun() {
		return nil
	}
	m.channels, err = channels.Await(ctx, m.board, only)
	if err != nil {
		return err
	}
	return m.setClock(ctx)
}

// usable reports whether the machine can answer for the hub. It needs mu.
func (m *machine) usable() bool { return m.started && !m.paused && !m.suffers(workload.Partition) }

// suffers needs mu.
func (m *machine) suffers(kind workload.FaultKind) bool {
	return slices.ContainsFunc(m.afflictions, func(f fault) bool { return f.Kind == kind })
}

// alter changes the machine's fields.
func (m *machine) alter(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	if operates := m.usable() && m.leads; operates && m.office == nil {
		m.office, m.leave = context.WithCancel(m.whole)
	} else if !operates && m.office != nil {
		m.leave()
		m.office = nil
	}
}

// awake returns the machine's process, unless it is down or frozen.
func (m *machine) awake() (child *proc.Child) {
	m.locked(func() {
		if !m.paused {
			child = m.child
		}
	})
	return child
}

// condition changes what is wrong with the machine, and tells its process. The caller has the turn.
func (m *machine) condition(ctx context.Context, change func()) error {
	var c hub.Conditions
	m.alter(func() {
		change()
		c = hub.Conditions{Partitioned: m.suffers(workload.Partition), Hung: m.suffers(workload.HungDisk), Blind: m.suffers(workload.ChainUnsynced), Shut: m.shut > 0}
		for _, f := range m.afflictions {
			switch f.Kind {
			case workload.SlowDisk:
				c.Flush = max(c.Flush, f.Write)
			case workload.SlowLink:
				c.Lag = max(c.Lag, f.Delay)
			}
		}
	})
	child := m.awake()
	if child == nil {
		return nil
	}
	_, err := hub.Set.Call(ctx, child, c)
	return err
}

// boot starts the process unless a fault still keeps it off. It is no error if the next one cuts the
// start short.
func (m *machine) boot(ctx context.Context, first bool) error {
	child, err := m.mount(ctx, first)
	if child == nil || err != nil {
		return err
	}
	if m.Profile && m.hasBegun() && m.file.Warmup <= m.clock.Now() && m.clock.Now() < m.file.Duration {
		_, _ = proc.StartProfile.Call(ctx, child, filepath.Join(m.Dir, m.name+".pprof")) // The next fault may have hit it.
	}
	access, err := hub.Start.Call(ctx, child, proc.None{})
	m.alter(func() {
		if m.child == child {
			m.started, m.access = err == nil, access
		} else {
			err = nil
		}
	})
	return err
}

func (m *machine) mount(ctx context.Context, first bool) (*proc.Child, error) {
	m.turn.Lock()
	defer m.turn.Unlock()
	var due bool
	m.locked(func() { due = m.off == 0 && m.child == nil })
	if !due {
		return nil, nil
	}
	child, err := m.start(m.name, proc.Spec{Program: m.program(), Role: hub.Role, Cores: m.cpusOf(m.number), Threads: m.hubThreads})
	if err != nil {
		return nil, err
	}
	cfg := m.config
	cfg.Format, cfg.SkipSetUp = first, m.inTurns() && !m.hasBegun()
	if _, err := hub.Mount.Call(ctx, child, cfg); err != nil {
		return nil, err
	}
	return child, m.condition(ctx, func() { m.child = child })
}

// atOffice runs a task if the operator works here now, and reports whether it ran to its end.
func (m *machine) atOffice(task func(context.Context, *proc.Child) error) (finished bool, err error) {
	var office context.Context
	var child *proc.Child
	m.locked(func() { office, child = m.office, m.child })
	if office == nil {
		return false, nil
	}
	if err = task(office, child); office.Err() != nil {
		err = nil
	}
	return office.Err() == nil, err
}
