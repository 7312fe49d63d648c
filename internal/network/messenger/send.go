package messenger

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// Every onion message that leaves the node goes through deliver, on the machine that has its link. There it is charged to that
// link, at the rate at which the peer reads, whoever has caused it.

// sender is who has caused a message. Its class is ourselves for a message of this node's, or if an older machine has not said.
type sender struct {
	peer  ln.NodeID
	class uint8
}

var us = sender{class: ourselves}

// parcel is a message on its way out.
type parcel struct {
	from sender
	to   ln.NodeID
	// order, if set, is the standing order of a wallet that may be asleep.
	order   ln.ShortID
	message *lnwire.OnionMessage
	// repeated says that it has been counted as its sender's before.
	repeated bool
}

// send fails as ErrNoRoute or ErrCrowded if the message has certainly gone nowhere.
func (m *Messenger) send(p parcel) error {
	if p.to == m.self || p.to[0] == 0 { // Such an id is no public key, and would be taken for a label or an outlet.
		return ErrNoRoute
	}
	if c := m.cfg.Cluster; c != nil && m.cfg.Links.InitOf(p.to) == nil && (p.order == 0 || c.NamesSenders()) {
		if machine, known := c.MachineOf(p.to); known && machine != c.Self {
			return m.sendToMachine(machine, p)
		}
	}
	return m.deliver(p)
}

func (m *Messenger) deliver(p parcel) error {
	switch {
	case p.order == 0 && m.cfg.Links.InitOf(p.to) == nil:
		return m.visit(p)
	case !m.outlets.admit(p, p.to, m.rateTo(p.to), unitsOf(len(p.message.Packet)), time.Now()):
		return ErrCrowded
	case p.order != 0:
		return m.serve(func() { m.post(p) })
	case !m.cfg.Links.SendOnionMessage(p.to, p.message):
		return ErrNoRoute
	}
	return nil
}

// rateTo is the rate at which we would read that peer.
func (m *Messenger) rateTo(to ln.NodeID) int {
	if m.isRoutingPeer(to) {
		return m.classes[routingPeers].linkRate
	}
	return m.classes[customers].linkRate
}

const (
	// outletBurst and a large message together stay within the linkBurst of the other end.
	outletBurst = 75
	// outletsKeptFor is ample for a bucket to fill, and for a usage to fade.
	outletsKeptFor = 30 * time.Second
)

// outlets has the rate of each link that has lately been sent a message, and its senders' usage. The rates at which
// messages come in bound its size.
type outlets struct {
	mu      sync.Mutex
	buckets map[ln.NodeID]*rate.Limiter
	usages  map[flow]*usage
	sweptAt time.Time
}

// Dials and look-ups are shared as links are, under names that are no public keys.
var visitOutlet, lookupOutlet = ln.NodeID{0, 1}, ln.NodeID{0, 2}

type flow struct {
	from sender
	to   ln.NodeID
}

func newOutlets() *outlets {
	return &outlets{buckets: map[ln.NodeID]*rate.Limiter{}, usages: map[flow]*usage{}}
}

func (o *outlets) admit(p parcel, to ln.NodeID, perSecond, cost int, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now.Sub(o.sweptAt) >= usageFades {
		o.sweptAt = now
		maps.DeleteFunc(o.buckets, func(_ ln.NodeID, b *rate.Limiter) bool { return b.TokensAt(now) >= outletBurst })
		maps.DeleteFunc(o.usages, func(_ flow, u *usage) bool { return now.Sub(u.at) >= outletsKeptFor })
	}
	if o.buckets[to] == nil {
		o.buckets[to] = rate.NewLimiter(rate.Limit(perSecond), outletBurst)
	}
	f := flow{p.from, to}
	o.usages[f] = cmp.Or(o.usages[f], new(usage))
	if !p.repeated {
		o.usages[f].add(cost, now)
	}
	return o.usages[f].draw(o.buckets[to], cost, p.from.class == strangers, now)
}
