package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/board"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
)

const (
	// retryEvery is the wait between tries of something that raises no event.
	retryEvery = 200 * time.Millisecond
	// partingTime is how long a host tries to have its last word heard.
	partingTime = 5 * time.Second
	// traceLead is how long before a fault its execution trace begins.
	traceLead = time.Second
)

// host is what the roles have in common: child processes, tasks, the board and the clock.
type host struct {
	*Bench
	name  string
	board *board.Client
	// whole lasts as long as the host's tasks, and abort ends it.
	whole context.Context
	abort context.CancelCauseFunc
	tasks sync.WaitGroup
	// begun is closed once clock is set. offset is how far this host's time was then ahead of the lead's, give or take doubt.
	begun         chan struct{}
	clock         record.Clock
	offset, doubt time.Duration

	// mu guards children, and what each role says that it does.
	mu       sync.Mutex
	children map[*proc.Child]string
}

func newHost(b *Bench, name string) *host {
	return &host{Bench: b, name: name, board: board.NewClient(b.Lead, b.runID()), begun: make(chan struct{}), children: map[*proc.Child]string{}}
}

// work runs the tasks until one fails, then stops the others and every child. It returns why.
func (h *host) work(ctx context.Context, tasks ...func(context.Context) error) error {
	h.whole, h.abort = context.WithCancelCause(ctx)
	for _, task := range tasks {
		h.spawn(task)
	}
	<-h.whole.Done()
	var all sync.WaitGroup
	for child := range h.running() {
		all.Go(func() { h.kill(child) })
	}
	all.Wait()
	h.tasks.Wait()
	return context.Cause(h.whole)
}

// spawn adds a task.
func (h *host) spawn(task func(context.Context) error) {
	h.tasks.Go(func() {
		err := task(h.whole)
		if errors.Is(err, proc.ErrGone) {
			// Whoever waits for that child is about to say which one it was.
			sleep(h.whole, time.Second)
		}
		if err != nil {
			h.abort(err)
		}
	})
}

// follow is work for a host that is not the lead. It ends with the lead's verdict, or tells the lead why not.
func (h *host) follow(ctx context.Context, tasks ...func(context.Context) error) (*audit.Result, error) {
	defer h.board.Close()
	var last verdict
	err := h.work(ctx, append(tasks, func(ctx context.Context) (err error) {
		if last, err = verdicts.Await(ctx, h.board, only); err != nil {
			return err
		}
		return errOver
	})...)
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), partingTime)
	defer cancel()
	// The lead does not depend on hearing either of these.
	switch {
	case errors.Is(err, errOver):
		_ = farewells.Post(parting, h.board, h.name, h.name)
		return &audit.Result{Pass: last.Pass, Failures: last.Failures}, nil
	case ctx.Err() == nil || h.Role == Peers || h.Role == Hub && !h.Outside:
		_ = troubles.Post(parting, h.board, h.name, fmt.Sprintf("%s: %v", h.name, err))
		_ = farewells.Post(parting, h.board, h.name, h.name)
	}
	return nil, err
}

// start starts a child. If it ends other than by kill, so does the run.
func (h *host) start(name string, spec proc.Spec) (*proc.Child, error) {
	spec.Log = filepath.Join(h.Dir, name+".log")
	child, err := proc.Start(spec)
	if err != nil {
		return nil, err
	}
	h.locked(func() { h.children[child] = name })
	if h.whole.Err() != nil {
		h.kill(child)
		return nil, context.Cause(h.whole)
	}
	go func() {
		err := child.Wait()
		h.locked(func() {
			if h.children[child] != "" {
				h.abort(fmt.Errorf("process %s ended with %w; see %s", name, err, spec.Log))
			}
		})
	}()
	return child, nil
}

func (h *host) kill(child *proc.Child) {
	h.locked(func() { delete(h.children, child) })
	child.Kill()
}

func (h *host) running() (children map[*proc.Child]string) {
	h.locked(func() { children = maps.Clone(h.children) })
	return children
}

func (h *host) locked(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

// hubs waits for every hub host, and returns them in order.
func (h *host) hubs(ctx context.Context) ([]hubHost, error) {
	hubs, err := hubHosts.Gather(ctx, h.board, h.HubMachines)
	slices.SortFunc(hubs, func(a, b hubHost) int { return a.Index - b.Index })
	return hubs, err
}

// setClock waits for time 0 to be chosen, and moves it to this host's clock.
func (h *host) setClock(ctx context.Context) error {
	at, err := zero.Await(ctx, h.board, only)
	if err != nil {
		return err
	}
	h.offset, h.doubt, err = h.board.Offset(ctx)
	if err == nil {
		h.clock = record.Clock{Zero: at.Add(h.offset)}
		close(h.begun)
	}
	return err
}

// clockDoubt bounds how far the host's times are off the lead's, with the drift since setClock.
func (h *host) clockDoubt(ctx context.Context) (time.Duration, error) {
	offset, doubt, err := h.board.Offset(ctx)
	return max(h.doubt, (offset-h.offset).Abs()+doubt), err
}

func (h *host) hasBegun() bool {
	select {
	case <-h.begun:
		return true
	default:
		return false
	}
}

// onceBegun makes a task wait for the clock.
func (h *host) onceBegun(task func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case <-h.begun:
			return task(ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// eachMilestone adds this host's stock to the barrier of each milestone that lacks it.
func (h *host) eachMilestone(ctx context.Context, as string, take func(context.Context, milestone) (stock, error)) error {
	round := -1
	return milestones.Follow(ctx, h.board, func(m milestone) error {
		round++
		if done, err := stocks.Of(round).Has(ctx, h.board, as); done || err != nil {
			return err
		}
		s, err := take(ctx, m)
		if err != nil {
			return err
		}
		return stocks.Of(round).Post(ctx, h.board, as, s)
	})
}

// meter reads the totals at each whole second, and notes what each second added to them.
func (h *host) meter(ctx context.Context, read func() record.Usage, note func(usage)) {
	first := int(max(0, h.clock.Now()+time.Second) / time.Second)
	var last record.Usage
	for second := first; h.clock.Until(ctx, time.Duration(second)*time.Second); second++ {
		now := read()
		if second > first {
			note(usage{second, now.Since(last)})
		}
		last = now
	}
}

// profile has each process write its profiles, and an execution trace from just before each fault's time.
func (h *host) profile(ctx context.Context) error {
	if !h.Profile {
		return nil
	}
	write := func(at time.Duration, method proc.Method[string, proc.None], suffix string) {
		h.tasks.Go(func() {
			if !h.clock.Until(ctx, at) {
				return
			}
			for child, name := range h.running() {
				// A process that a fault has just hit has no profile.
				h.tasks.Go(func() { _, _ = method.Call(ctx, child, filepath.Join(h.Dir, name+suffix)) })
			}
		})
	}
	write(h.file.Warmup, proc.StartProfile, ".pprof")
	write(h.file.Duration, proc.EndProfile, ".heap.pprof")
	for n, f := range h.file.Faults {
		write(f.At-traceLead, proc.Trace, fmt.Sprintf(".fault-%d.trace", n+1))
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// poll calls check until it reports that it is done, or fails.
func poll(ctx context.Context, every time.Duration, check func() (done bool, err error)) error {
	for ; ctx.Err() == nil; sleep(ctx, every) {
		if done, err := check(); done || err != nil {
			return err
		}
	}
	return context.Cause(ctx)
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

func count[N int | int64](n N, noun string) string {
	if n != 1 && strings.HasSuffix(noun, "s") {
		noun += "es"
	} else if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
