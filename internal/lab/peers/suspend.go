package peers

import (
	"maps"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/lab/wan"
)

// freezer stops one node among the many of a process, as its operating system would stop a phone's app.
// The node's state machines take no step and so read no block, and the timers of its links wait.
type freezer struct {
	mu sync.Mutex
	// thawed is nil while the node runs.
	thawed chan struct{}
	since  time.Time
	// lost is the length of all the suspensions that are over.
	lost time.Duration
	// waiting has the groups that were due for a Step.
	waiting []*frozenApp
	// lookout is the node's own, since it alone has a gap in its running.
	lookout chain.Lookout
}

// fit puts a node under the freezer.
func (f *freezer) fit(c *node.Config) {
	c.Chain, c.TapTimer = ownView{c.Chain, &f.lookout}, func() { f.wait(nil) }
	c.TapGroup = func(start group.Start) group.Start {
		return func(env group.Env) group.App { return &frozenApp{App: start(env), env: env, freezer: f} }
	}
}

func (f *freezer) freeze() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.thawed == nil {
		f.thawed, f.since = make(chan struct{}), time.Now()
	}
}

func (f *freezer) thaw() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.thawed == nil {
		return
	}
	f.lookout.Woke(time.Now())
	for _, app := range f.waiting {
		app.env.Post(thaw{})
	}
	close(f.thawed)
	f.thawed, f.waiting, f.lost = nil, nil, f.lost+time.Since(f.since)
}

func (f *freezer) frozen() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.thawed != nil
}

// lostSoFar counts a suspension that is under way up to now.
func (f *freezer) lostSoFar() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.thawed != nil {
		return f.lost + time.Since(f.since)
	}
	return f.lost
}

// wait returns once the node runs, or stop is closed. The result is how long it has been suspended so far.
func (f *freezer) wait(stop <-chan struct{}) time.Duration {
	for {
		f.mu.Lock()
		thawed, lost := f.thawed, f.lost
		f.mu.Unlock()
		if thawed == nil {
			return lost
		}
		select {
		case <-thawed:
		case <-stop:
			return lost
		}
	}
}

// holds reports whether the node is suspended, and if so has the group stepped when that ends.
func (f *freezer) holds(app *frozenApp) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.thawed != nil && !slices.Contains(f.waiting, app) {
		f.waiting = append(f.waiting, app)
	}
	return f.thawed != nil
}

// thaw is the event that gets a group its first Step after a suspension.
type thaw struct{}

// frozenApp keeps a group's events from it while the node is suspended.
type frozenApp struct {
	group.App
	env     group.Env
	freezer *freezer
	held    []any
}

func (a *frozenApp) Step(events []any) (wake time.Time) {
	events = slices.DeleteFunc(events, func(event any) bool { _, ours := event.(thaw); return ours })
	if a.freezer.holds(a) {
		a.held = append(a.held, events...)
		return time.Time{}
	}
	if len(a.held) > 0 {
		events, a.held = append(a.held, events...), nil
	}
	return a.App.Step(events)
}

func (a *frozenApp) Stop() {
	for _, event := range a.held {
		if d, ok := event.(group.Droppable); ok {
			d.Dropped()
		}
	}
	a.App.Stop()
}

// ownView is the process's chain client as one node sees it. It has always just heard from its server.
type ownView struct {
	chain.Source
	lookout *chain.Lookout
}

func (v ownView) Lookout() *chain.Lookout {
	now, height := time.Now(), v.Tip().Height
	v.lookout.Answered(now, chain.Report{Height: height, Headers: height, Stamp: now})
	return v.lookout
}

// suspend stops the phone with its sockets open.
func (p *peer) suspend() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.freezer.freeze()
	for conn := range p.conns {
		conn.Freeze()
	}
}

// resume lets the state machines go first, so that an invoice which the phone was given meanwhile is
// there before its payment.
func (p *peer) resume() {
	var conns []*wan.Conn
	p.locked(func() {
		p.freezer.thaw()
		conns = slices.Collect(maps.Keys(p.conns))
	})
	for _, conn := range conns {
		conn.Thaw()
	}
}
