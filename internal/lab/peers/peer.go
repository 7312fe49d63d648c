package peers

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/bell"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/wan"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/node"
	"harborlane.example/spliced/internal/op"
)

const (
	// wokenFor is how long a phone that was woken stays once it is idle.
	wokenFor = 5 * time.Second
	// memberLead is how long before its wave a member connects.
	memberLead = 10 * time.Second
	// recheck is how often to look for something that raises no event.
	recheck = 100 * time.Millisecond
	// maxErrors bounds the errors that one process reports.
	maxErrors = 100
)

// peer is a phone or a merchant, and its user.
type peer struct {
	*process
	*workload.Peer
	number  int
	config  node.Config
	running atomic.Pointer[node.Node]
	members []*member
	poked   bell.Bell

	mu sync.Mutex
	// due holds the unfinished payments to and from the peer, from a little before their time.
	due      map[int]*workload.Payment
	invoices map[ln.Hash]*invoice
	// done has the records of those that are over.
	done record.Packed
	// conns holds the open connections and when each began.
	conns map[*wan.Conn]time.Duration
	// lastBusy is when its last payment ended.
	lastBusy time.Duration
	// It sends nothing until stalled, and cannot connect until gone.
	stalled, gone time.Duration
	// vanished says that its node has yet to restart.
	vanished bool
	// heard is what has passed on each channel, if the peer is tapped.
	heard map[ln.ChannelID]*transcript
}

func newPeer(p *process, number int) *peer {
	return &peer{
		process: p, Peer: p.plan.Peers[number], number: number, poked: bell.New(),
		due: map[int]*workload.Payment{}, invoices: map[ln.Hash]*invoice{}, conns: map[*wan.Conn]time.Duration{},
		heard: map[ln.ChannelID]*transcript{},
	}
}

func (p *peer) node() *node.Node { return p.running.Load() }

func (p *peer) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

// boot starts the node from its stored records.
func (p *peer) boot() error {
	n, err := node.Start(p.config)
	if err == nil {
		p.running.Store(n)
	}
	return err
}

// restart leaves a peer that has vanished with only what it has stored. Calls that are under way carry
// on with the new node. The old one's last events may be lost, so its splices are read back.
func (p *peer) restart() error {
	p.node().Close()
	if err := p.boot(); err != nil {
		return err
	}
	if err := p.recount(); err != nil {
		return err
	}
	splices, err := p.node().ListSplices(p.ctx, &op.ListSplices{})
	for i := range splices {
		p.spliceChanged(&splices[i])
	}
	return err
}

// now is the run's time, in which all of set-up and the lead count as time 0.
func (p *peer) now() time.Duration {
	if p.begun.Load() == nil {
		return 0
	}
	return max(0, p.clock().Now())
}

// must makes and records a call that has no reason to fail.
func (p *peer) must(what string, call func() error) record.Call {
	made, err := p.clock().Time(call)
	if err != nil && p.ctx.Err() == nil {
		p.blame(fmt.Sprintf("peer %d could not %s: %q", p.number, what, err))
	}
	return made
}

func (p *peer) observe(event any) {
	switch e := event.(type) {
	case *op.Invoice:
		p.invoiceChanged(e)
	case *op.Splice:
		p.spliceChanged(e)
	default:
		p.watcher.Observe(event)
	}
}

func (p *peer) dial(ctx context.Context, addr string) (net.Conn, error) {
	var conn *wan.Conn
	conn, err := wan.Dial(ctx, addr, p.RTT, func() {
		p.mu.Lock()
		start := p.conns[conn]
		delete(p.conns, conn)
		p.mu.Unlock()
		p.connections.Add(-1)
		p.note(func() { p.log.Connections = append(p.log.Connections, workload.Span{Start: start, End: p.now()}) })
	})
	if err != nil {
		return nil, err
	}
	p.connections.Add(1)
	p.mu.Lock()
	p.conns[conn] = p.now()
	gone := p.now() < p.gone
	p.mu.Unlock()
	if gone {
		conn.Close()
		return nil, errors.New("the peer has no network")
	}
	return conn, nil
}

// poke makes attend look again.
func (p *peer) poke() { p.poked.Ring() }

// outlook is whether a peer has a reason to be online.
type outlook struct {
	now time.Duration
	// It connects if it is called or woken. Once online it also stays while it is busy.
	called, woken, busy bool
	gone, vanished      bool
	// until is when any of that may next change by itself.
	until time.Duration
}

// reached reports whether t has come, and otherwise looks again then.
func (o *outlook) reached(t time.Duration) bool {
	if t > o.now {
		o.until = min(o.until, t)
	}
	return t <= o.now
}

// look weighs the peer's reasons to be online. wasWoken says that it last connected for a payment.
func (p *peer) look(wasWoken bool) outlook {
	p.mu.Lock()
	defer p.mu.Unlock()
	o := outlook{now: p.now(), until: workload.Forever}
	o.gone, o.vanished = !o.reached(p.gone), p.vanished
	o.called = o.reached(p.plan.Duration)
	for _, s := range p.Sessions {
		o.called = o.reached(s.Start) && !o.reached(s.End) || o.called
	}
	for _, m := range p.members {
		o.called = !m.finished() && o.reached(m.wave.At-memberLead) || o.called
	}
	if o.called {
		return o
	}
	for _, pay := range p.due {
		if o.reached(pay.At) && !o.reached(pay.Deadline()) {
			o.busy = true
			o.woken = o.reached(pay.At+pay.Wake) || o.woken
		}
	}
	// A peer that returns from a stall or an absence stays long enough to be seen converging.
	away := max(p.stalled, p.gone)
	o.busy = o.busy || away > 0 && !o.reached(away+wokenFor) || wasWoken && !o.reached(p.lastBusy+wokenFor)
	return o
}

// attend connects and disconnects the peer. It alone does, so those calls are in order.
func (p *peer) attend() {
	awake, dialling, wasWoken := true, true, false
	var left time.Duration
	timer := time.NewTimer(0)
	for {
		o := p.look(wasWoken)
		switch {
		case !awake && (o.called || o.woken):
			awake, wasWoken = true, !o.called
			p.note(func() {
				p.log.Sleeps = append(p.log.Sleeps, record.Sleep{Peer: p.number, Span: workload.Span{Start: left, End: o.now}})
			})
		case awake && !o.called && !o.busy:
			if !p.atRest() {
				o.until = p.clock().Now() + recheck
			} else if o = p.look(wasWoken); !o.called && !o.busy {
				awake, left = false, o.now
			}
		}
		if o.vanished {
			p.locked(func() { p.vanished = false })
			p.must("restart", p.restart)
		}
		if want := awake && !o.gone; want != dialling {
			dialling = want
			p.must("connect or disconnect", func() error {
				if want {
					return p.node().Connect(p.ctx, &op.Connect{Peer: p.hub.ID, Addrs: p.hub.Addrs})
				}
				return p.node().Disconnect(p.ctx, &op.Disconnect{Peer: p.hub.ID})
			})
		}
		timer.Reset(o.until - p.clock().Now())
		select {
		case <-timer.C:
		case <-p.poked:
		case <-p.ctx.Done():
			return
		}
	}
}

// atRest reports whether the peer's last payment has left both commitments.
func (p *peer) atRest() bool {
	channels, err := p.node().ListChannels(p.ctx, &op.ListChannels{})
	return err == nil && !slices.ContainsFunc(channels, func(c op.Channel) bool {
		return c.HTLCs > 0 || !c.Settled || len(c.Candidates) > 0
	})
}
