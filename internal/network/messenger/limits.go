package messenger

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/sys/bell"
)

// Rates are in units a second. A message of the usual size is one unit, and a large one as many as it is long.
const (
	unitBytes = onion.PaymentSize + 64
	// routeCost is what a question about routes counts for in its class, since it takes a search of the graph.
	routeCost = 10
	// linkBurst lets a quiet peer send a few large messages at once.
	linkBurst = 100
	// queueUnits bounds what waits in each class, at 1.4 MB.
	queueUnits = 1000

	// A shard is asked for the peer of a private channel so many times a second, for up to maxLookups waiting messages.
	lookupRate    = 50
	maxLookups    = outletBurst
	lookupTimeout = time.Second
)

// The classes of senders. Machines tell each other these numbers.
const (
	routingPeers = iota
	// customers have a funded channel, or are peers that we dial.
	customers
	strangers
	// ourselves are this node and its other machines, which have limited the first senders.
	ourselves
	classCount
)

// class is the senders that share a machine's rate and a queue.
type class struct {
	// linkRate is for each link, and shared for all.
	linkRate int
	shared   *rate.Limiter
	// ready has been rung while anything waits. The queue is no channel, since that would take all its room at once.
	ready bell.Bell

	mu     sync.Mutex
	queue  []inbound
	queued int
}

func newClasses() [classCount]*class {
	limited := func(each int, all rate.Limit) *class {
		return &class{linkRate: each, shared: rate.NewLimiter(all, 2*linkBurst), ready: bell.New()}
	}
	return [classCount]*class{routingPeers: limited(200, 1000), customers: limited(10, 1000), strangers: limited(10, 200), ourselves: limited(0, 0)}
}

func (m *Messenger) isRoutingPeer(id ln.NodeID) bool { return slices.Contains(m.cfg.RoutingPeers, id) }

func (m *Messenger) senderOf(from *peer.MessageSender) sender {
	switch {
	case m.isRoutingPeer(from.Peer):
		return sender{from.Peer, routingPeers}
	case from.Vouched:
		return sender{from.Peer, customers}
	}
	return sender{from.Peer, strangers}
}

func unitsOf(bytes int) int { return (bytes + unitBytes - 1) / unitBytes }

func costOf(data []byte) int {
	if t, _ := lnwire.TypeOf(data); t == lnwire.TypeAskMessageRoutes {
		return max(unitsOf(len(data)), routeCost)
	}
	return unitsOf(len(data))
}

// account is what one link has sent. Questions about routes and their answers have a rate of their own, so that a wallet
// can ask the way for each request that it is sent.
type account struct {
	messagesPaidUntil, routesPaidUntil time.Time
	usage                              usage
}

// admit charges the link first, so that one sender can take no more of the shared rate than its own.
func (c *class) admit(from *account, data []byte, now time.Time) (withinRate, admitted bool) {
	paidUntil := &from.routesPaidUntil
	if t, _ := lnwire.TypeOf(data); t != lnwire.TypeAskMessageRoutes && t != lnwire.TypeMessageRoutes {
		paidUntil = &from.messagesPaidUntil
	}
	unit := time.Second / time.Duration(c.linkRate)
	owed := max(paidUntil.Sub(now), 0) + time.Duration(unitsOf(len(data)))*unit
	if owed > linkBurst*unit {
		return false, false
	}
	*paidUntil = now.Add(owed)
	from.usage.add(costOf(data), now)
	return true, from.usage.draw(c.shared, costOf(data), false, now)
}

func (c *class) push(in inbound) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	queued := c.queued + costOf(in.data)
	if queued > queueUnits || len(c.queue) == queueUnits {
		return false
	}
	c.queue, c.queued = append(c.queue, in), queued
	if len(c.queue) == 1 {
		c.ready.Ring()
	}
	return true
}

// take is called once for each ring of ready.
func (c *class) take() inbound {
	c.mu.Lock()
	defer c.mu.Unlock()
	in := c.queue[0]
	c.queue[0], c.queue, c.queued = inbound{}, c.queue[1:], c.queued-costOf(in.data)
	if len(c.queue) > 0 {
		c.ready.Ring()
	}
	return in
}
