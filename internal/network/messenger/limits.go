package messenger

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/sys/bell"
)

// Rates are in units a second. A message of the usual size is one unit, and a large one as many as it is long.
const (
	unitBytes = onion.PaymentSize + 64
	// routeCost is what a question about routes counts for, since it takes a search of the graph.
	routeCost = 10
	// linkBurst lets a quiet peer send a few large messages at once.
	linkBurst = 100
	// queueUnits bounds what waits in each class, at 1.4 MB.
	queueUnits = 1000

	// A shard is asked for the peer of a private channel so many times a second, for up to maxLookups waiting messages.
	lookupRate    = 50
	maxLookups    = 32
	lookupTimeout = time.Second
)

// The classes of senders.
const (
	routingPeers = iota
	// customers have a funded channel, or are peers that we dial.
	customers
	strangers
	// siblings are the node's other machines, which have limited the first senders.
	siblings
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
	return [classCount]*class{routingPeers: limited(200, 1000), customers: limited(10, 1000), strangers: limited(10, 200), siblings: limited(0, 0)}
}

func (m *Messenger) classOf(from *peer.MessageSender) *class {
	switch {
	case slices.Contains(m.cfg.RoutingPeers, from.Peer):
		return m.classes[routingPeers]
	case from.Vouched:
		return m.classes[customers]
	}
	return m.classes[strangers]
}

func costOf(data []byte) int {
	units := (len(data) + unitBytes - 1) / unitBytes
	if t, _ := lnwire.TypeOf(data); t == lnwire.TypeAskMessageRoutes {
		return max(units, routeCost)
	}
	return units
}

// admit charges the link first, so that one sender can take no more of the shared rate than its own.
func (c *class) admit(from *peer.MessageSender, cost int, now time.Time) (withinRate, admitted bool) {
	unit := time.Second / time.Duration(c.linkRate)
	owed := max(from.PaidUntil.Sub(now), 0) + time.Duration(cost)*unit
	if owed > linkBurst*unit {
		return false, false
	}
	from.PaidUntil = now.Add(owed)
	return true, c.shared.AllowN(now, cost)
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
