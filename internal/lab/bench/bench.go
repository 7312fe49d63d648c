// Package bench conducts a run: it starts the chain, the hub and the peers as child processes, opens
// the channels, plays the operator and the faults, and hands what was recorded to the audit.
package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
)

// policy is what the hub charges: 1 sat and 0.01%.
var policy = ln.Policy{BaseFee: 1000, FeePPM: 100, ExpiryDelta: 80}

// ServeChild is the body of a child process. It returns only if it cannot be one.
func ServeChild(role string) error {
	register := map[string]func(*proc.Server){miner.Role: miner.Register, hub.Role: hub.Register, peers.Role: peers.Register}[role]
	if register == nil {
		return fmt.Errorf("there is no role %q", role)
	}
	return proc.Serve(register)
}

// Bench is one run.
type Bench struct {
	Plan *workload.Schedule
	// Record is complete after a Run that reached its audit, and nil otherwise.
	Record *record.Run

	layout
	run    record.Run
	result *audit.Result
	clock  record.Clock
	// whole lasts as long as the run and its helpers, and abort ends it.
	whole   context.Context
	abort   context.CancelCauseFunc
	helpers sync.WaitGroup
	// settling says that a settlement is unfinished, and abandoned that a machine is gone for good.
	settling, abandoned atomic.Bool
	faultsLeft          atomic.Int64

	chain    *proc.Child
	access   miner.Access
	machines []*machine
	peers    []*hand

	// mu guards what follows, the machines, the progress lines and the parts of run that tasks share.
	mu       sync.Mutex
	children map[*proc.Child]string
}

// New plans a run and starts nothing. An error means that the workload or the options are at fault.
func New(w *workload.Workload, o Options) (*Bench, error) {
	plan, err := w.Plan(o.Scale, o.Load)
	if err != nil {
		return nil, err
	}
	l, err := o.spread(plan)
	if err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(o.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("dir: %q is not empty", o.Dir)
	}
	b := &Bench{Plan: plan, layout: l, children: map[*proc.Child]string{}}
	b.run.Policy = policy
	b.run.Rig = record.Rig{
		HubMachines: l.HubMachines, HubCores: l.HubCores, HubShards: l.HubShards, HubWorkers: l.HubWorkers, PeerProcesses: l.PeerProcesses,
		Replicas: min(3, l.HubMachines), Curve: curve.Backend(), OnionBytes: onion.ShortSize,
	}
	return b, nil
}

// Run runs the workload, audits it, and stops all that it started. A run that breaks off has failed.
func (b *Bench) Run(ctx context.Context) *audit.Result {
	temporary := b.Dir == ""
	err := b.makeDir()
	if err == nil {
		err = b.conduct(ctx)
	}
	result := audit.NewResult(b.Plan, b.run.Rig)
	if err != nil {
		result.Failures = append(result.Failures, fmt.Sprintf("The run broke off: %v.", err))
	} else {
		b.Record, result = &b.run, b.result
	}
	if temporary && (result.Pass || ctx.Err() != nil) {
		os.RemoveAll(b.Dir)
	} else if b.Dir != "" {
		if temporary {
			os.RemoveAll(b.dataDir(""))
		}
		b.say("the logs are in %s", b.Dir)
	}
	return result
}

func (b *Bench) dataDir(name string) string { return filepath.Join(b.Dir, "data", name) }

func (b *Bench) makeDir() (err error) {
	if b.Dir == "" {
		if b.Dir, err = os.MkdirTemp("", "splicelab-"); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(b.dataDir(""), 0o700); err != nil {
		return err
	}
	b.run.Rig.FileSystem, err = fileSystem(b.Dir)
	return err
}

// fileSystem names the type of the innermost mount that holds dir.
func fileSystem(dir string) (name string, err error) {
	mounts, err := procfs.GetMounts()
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	longest := 0
	for _, m := range mounts {
		if point := strings.TrimSuffix(m.MountPoint, "/") + "/"; strings.HasPrefix(dir+"/", point) && len(point) >= longest {
			name, longest = m.FSType, len(point)
		}
	}
	return name, err
}

func (b *Bench) conduct(ctx context.Context) error {
	ctx, b.abort = context.WithCancelCause(ctx)
	b.whole = ctx
	defer b.stopAll()
	defer b.helpers.Wait()
	defer b.abort(nil)
	for _, phase := range []func(context.Context) error{b.setUp, b.play, b.collect, b.closeSample, b.judge} {
		if err := phase(ctx); errors.Is(err, proc.ErrGone) {
			// Whoever waits for that child is about to say which one it was.
			<-ctx.Done()
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// start starts a child. If it ends other than by kill, so does the run.
func (b *Bench) start(name string, spec proc.Spec) (*proc.Child, error) {
	spec.Log = filepath.Join(b.Dir, name+".log")
	child, err := proc.Start(spec)
	if err != nil {
		return nil, err
	}
	b.locked(func() { b.children[child] = name })
	go func() {
		err := child.Wait()
		b.locked(func() {
			if b.children[child] != "" {
				b.abort(fmt.Errorf("process %s ended with %w; see %s", name, err, spec.Log))
			}
		})
	}()
	return child, nil
}

func (b *Bench) kill(child *proc.Child) {
	b.locked(func() { delete(b.children, child) })
	child.Kill()
}

func (b *Bench) running() (children map[*proc.Child]string) {
	b.locked(func() { children = maps.Clone(b.children) })
	return children
}

func (b *Bench) stopAll() {
	var all sync.WaitGroup
	for child := range b.running() {
		all.Go(func() { b.kill(child) })
	}
	all.Wait()
	for _, m := range b.machines {
		m.mesh.Close()
		m.door.Close()
	}
}

func (b *Bench) locked(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

// say writes a line of progress.
func (b *Bench) say(format string, args ...any) {
	b.locked(func() {
		when := "set-up"
		if !b.clock.Zero.IsZero() {
			when = fmt.Sprintf("%.0f s", max(0, b.clock.Now()).Seconds())
		}
		fmt.Fprintf(b.Progress, "%6s  %s\n", when, fmt.Sprintf(format, args...))
	})
}

// patiently bounds a part of the run that the workload gives no limit for.
func (b *Bench) patiently(ctx context.Context, what string) (context.Context, context.CancelFunc) {
	limit := 2*time.Minute + time.Duration(len(b.Plan.Channels))*20*time.Millisecond + time.Duration(b.Plan.Count)*200*time.Microsecond
	return context.WithTimeoutCause(ctx, limit, fmt.Errorf("%s took over %v", what, limit.Round(time.Second)))
}

// poll calls check until it reports that it is done, or fails.
func poll(ctx context.Context, every time.Duration, check func() (done bool, err error)) error {
	for {
		if done, err := check(); done || err != nil {
			return err
		}
		select {
		case <-time.After(every):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
