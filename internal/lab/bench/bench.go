// Package bench conducts a run. Its hosts have three roles: the lead runs the chain and the audit, a hub
// host runs one machine of the hub, and a peers host runs a share of the peers. Each works out what to do
// from its own options and workload, and they share only the facts of facts.go. A run on one host is all
// three roles in one process.
package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/board"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/phases"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// ServeChild is the body of a child process. It returns only if it cannot be one.
func ServeChild(role string) error {
	register := map[string]func(*proc.Server){miner.Role: miner.Register, hub.Role: hub.Register, peers.Role: peers.Register}[role]
	if register == nil {
		return fmt.Errorf("there is no role %q", role)
	}
	return proc.Serve(register)
}

// Bench is this host's part in one run.
type Bench struct {
	// Plan is nil on a hub host, which must be quick to start again and draws it only if it has to.
	Plan *workload.Schedule
	// Record is complete after a Run that reached its audit here, and nil otherwise.
	Record *record.Run
	// Tables has the payments' phases after such a Run, if Options.Phases asked for them.
	Tables []phases.Table

	layout
	file *workload.Workload
	plan func() (*workload.Schedule, error)
	// local has the other roles of a run on one host.
	local struct {
		crowd    *crowd
		machines []*machine
	}
}

// New plans a run and starts nothing. An error means that the workload or the options are at fault.
func New(w *workload.Workload, o Options) (b *Bench, err error) {
	if o.AboveDust {
		w = w.AboveDust()
	}
	b = &Bench{file: w, plan: sync.OnceValues(func() (*workload.Schedule, error) { return w.Plan(o.Scale, o.Load) })}
	if err := w.CheckSize(o.Scale, o.Load); err != nil {
		return nil, err
	}
	b.layout, err = o.spread(w)
	if err != nil {
		return nil, err
	}
	// A hub host that is started again finds its own disk there.
	if entries, _ := os.ReadDir(o.Dir); len(entries) > 0 && (o.Role != Hub || !o.Outside) {
		return nil, fmt.Errorf("dir: %q is not empty", o.Dir)
	}
	if o.Role != Hub {
		b.Plan, err = b.plan()
	}
	return b, err
}

// Run plays this host's part, and stops all that it started. A run that breaks off has failed. Only the
// lead's result has figures.
func (b *Bench) Run(ctx context.Context) *audit.Result {
	temporary := b.Dir == ""
	result, err := b.play(ctx)
	if err != nil {
		result = brokenOff(result, err)
	}
	if temporary && (result.Pass || ctx.Err() != nil) {
		os.RemoveAll(b.Dir)
	} else if b.Dir != "" {
		if temporary {
			os.RemoveAll(b.dataDir(""))
		}
		fmt.Fprintln(b.Progress, "The logs are in", b.Dir)
	}
	return result
}

// brokenOff adds the reason to a result, which may be nil.
func brokenOff(result *audit.Result, err error) *audit.Result {
	if result == nil {
		result = new(audit.Result)
	}
	result.Pass, result.Failures = false, append(result.Failures, fmt.Sprintf("The run broke off: %v.", err))
	return result
}

func (b *Bench) play(ctx context.Context) (_ *audit.Result, err error) {
	if b.Dir == "" {
		b.Dir, err = os.MkdirTemp("", "splicelab-")
		if err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(b.dataDir(""), 0o700); err != nil {
		return nil, err
	}
	switch b.Role {
	case Hub:
		return newMachine(b, b.Index).play(ctx)
	case Peers:
		return newCrowd(b, b.Index).play(ctx)
	}

	listener, err := net.Listen("tcp", proc.ListenAddr(b.Lead))
	if err != nil {
		return audit.NewResult(b.Plan, record.Rig{}), err
	}
	server := &http.Server{Handler: board.NewServer(b.runID())}
	go server.Serve(listener) //nolint:errcheck // it ends by Close, and the hosts would notice any other end
	defer server.Close()
	if b.Role == All {
		b.Lead = listener.Addr().String()
		// The others tell the lead what goes wrong with them, and end when it does.
		var others sync.WaitGroup
		defer others.Wait()
		ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		b.local.crowd = newCrowd(b, 0)
		others.Go(func() { _, _ = b.local.crowd.play(ctx) })
		for n := range b.HubMachines {
			m := newMachine(b, n)
			b.local.machines = append(b.local.machines, m)
			others.Go(func() { _, _ = m.play(ctx) })
		}
	}
	return newLead(b).play(ctx), nil
}

// runID is the same on hosts that were given the same workload and the options that must agree.
func (b *Bench) runID() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%+v %+v", *b.file, b.asked)))
}

func (b *Bench) dataDir(name string) string { return filepath.Join(b.Dir, "data", name) }

// errOver ends a host's tasks when its part is played.
var errOver = errors.New("the run is over")
