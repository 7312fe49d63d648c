package peers

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/wan"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/sys/bell"
)

const (
	// recheck is how often to look for something that raises no event.
	recheck = 100 * time.Millisecond
	// maxErrors bounds the errors that one process reports.
	maxErrors = 100
)

// peer is a phone, a merchant, a routing peer or a remote node, and its user.
type peer struct {
	*process
	*workload.Peer
	// place is its rank by number in its process, or else its tenant.
	number, tenant, place int
	// power is held while a transient phone's node is started or stopped. running is nil while there is none.
	power   sync.Mutex
	running atomic.Pointer[instance]
	// at belongs to attend, while that runs.
	at presence
	// closes says that a channel of its is to be force-closed after the audit.
	closes  bool
	members []*member
	poked   bell.Bell
	freezer freezer
	// router is nil unless it is a routing peer.
	router *router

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
	summons  summons
	// heard is what has passed on each channel, if the peer is tapped.
	heard map[ln.ChannelID]*transcript
}

func newPeer(p *process, number, tenant int) *peer {
	return &peer{
		process: p, Peer: p.plan.Peers[number], number: number, tenant: tenant, place: tenant, poked: bell.New(),
		due: map[int]*workload.Payment{}, invoices: map[ln.Hash]*invoice{}, conns: map[*wan.Conn]time.Duration{},
		heard: map[ln.ChannelID]*transcript{},
	}
}

func (p *peer) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

// restart leaves a peer that has vanished with only what it has stored. Calls that are under way carry
// on with the new node. The old one's last events may be lost, so its splices are read back.
func (p *peer) restart() error {
	p.running.Load().close()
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
	// A dial that a suspension cuts across finds its time gone.
	p.freezer.wait(p.ctx.Done())
	var conn *wan.Conn
	conn, err := wan.Dial(ctx, addr, p.RTT, func() {
		p.mu.Lock()
		start := p.conns[conn]
		delete(p.conns, conn)
		p.mu.Unlock()
		p.connections.Add(-1)
		if end := p.now(); end > 0 {
			p.note(func() { p.log.Connections = append(p.log.Connections, workload.Span{Start: start, End: end}) })
		}
	})
	if err != nil {
		return nil, err
	}
	p.connections.Add(1)
	p.mu.Lock()
	p.conns[conn] = p.now()
	if p.freezer.frozen() {
		conn.Freeze()
	}
	gone := p.now() < p.gone
	p.mu.Unlock()
	if gone {
		conn.Close()
		return nil, errors.New("the peer has no network")
	}
	return conn, nil
}
