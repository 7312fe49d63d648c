package messenger

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Many nodes forward payments and no onion messages. So a node that forwards dials the next node of a message, if that has no
// link and has announced an address. A routing peer has a graph of its own, and can cause no dial.

const (
	// visitRate is how many nodes a machine dials in a second, after a burst of outletBurst. With visitFor, it bounds those links.
	visitRate = 1
	// visitFor leaves time for a reply to come back by the link.
	visitFor = 2 * time.Minute
	// maxAwaitingVisit messages may wait for one dial.
	maxAwaitingVisit = 16
)

// visit has a message wait for a dial.
func (m *Messenger) visit(p parcel) error {
	if m.cfg.Visitor == nil || p.from.class == routingPeers || m.isRoutingPeer(p.to) || !m.cfg.Visitor.CanVisit(p.to) {
		return ErrNoRoute
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	waiting := m.visits[p.to]
	if m.ctx.Err() != nil || len(waiting) >= maxAwaitingVisit || waiting == nil && !m.outlets.admit(p, visitOutlet, visitRate, 1, time.Now()) {
		return ErrCrowded
	}
	if m.visits[p.to] = append(waiting, p); waiting == nil {
		m.running.Go(func() { m.dial(p.to) })
	}
	return nil
}

func (m *Messenger) dial(to ln.NodeID) {
	defer m.containPanic(to)
	err := m.cfg.Visitor.Visit(m.ctx, to, visitFor)
	m.mu.Lock()
	waiting := m.visits[to]
	delete(m.visits, to)
	m.mu.Unlock()
	if err != nil {
		m.cfg.Log.Debug("cannot reach the next node of an onion message", "peer", to, "error", err)
	}
	for _, p := range waiting {
		if m.cfg.Links.InitOf(to) == nil || m.deliver(p) != nil {
			m.undeliverable.Add(1)
		}
	}
}
