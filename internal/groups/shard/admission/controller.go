// Package admission decides which new payments an overloaded machine takes.
//
// A machine that keeps up takes them all. One that falls behind sets a limit on its payments in flight, and admits a
// new one only when an old one ends. Whatever else uses its processors, such as handshakes or a settlement, makes
// payments end later, and so is allowed for without being measured. The rest wait in line, unread. Only if that line
// would grow too long are payers told to ask, and some refused. journal/admission.md and journal/the-cliff.md have the
// designs that were compared.
package admission

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// PollEvery is how often a shard should report while it has requests undecided.
	PollEvery = 20 * time.Millisecond
	// CountsFor is the longest that a payment counts as in flight. After that it is waiting for someone else.
	CountsFor = 2 * time.Second
	// One peer may have one part in peerShare of the limit, and at least leastPerPeer.
	peerShare, leastPerPeer = 8, 2
	// Refused payers are told to come back at retryRatio times the capacity, so that the oldest can be chosen
	// from among them. Any more would only be refused again, which takes time from payments.
	// Each waits between shortestRetry and LongestRetry.
	retryRatio                  = 1.25
	shortestRetry, LongestRetry = 200 * time.Millisecond, 20 * time.Second
	// Once payers hold off, each comes back with several payments, and holdOffRatio is enough.
	holdOffRatio = 0.4
	// Payments that are admitted together reach each later stage together. So they are admitted at paceRatio
	// times the capacity at most, with paceBurst's worth at once. The margin makes up for the time lost in stalls.
	paceRatio = 2
	paceBurst = 50 * time.Millisecond
)

// Report is what a shard has seen since its last one.
type Report struct {
	// InFlight counts its payments that are admitted and have not ended.
	InFlight int
	// Arrived counts the HTLCs that it has read, and Committed the admitted ones that have become irrevocable.
	Arrived, Committed int
	// Waited is the total time for which so many Probes were queued.
	Waited time.Duration
	Probes int
	// Capped says that it has refused a payment because of Status.PerPeer.
	Capped bool
	// Withdrawn are requests that need no room any more. They are decided soon, and count as no refusal.
	Requests, Withdrawn []*Request
}

// Status is the state of a machine.
type Status struct {
	// Limiting says that each new payment needs a Request, and Asking that payers should be told to make it before they send one.
	Limiting, Asking bool
	// PerPeer is the most payments that one peer may then have in flight or undecided.
	PerPeer int
	// RetryAfter is how long a payment should wait that is refused, unless its Request says otherwise.
	RetryAfter time.Duration
	// Queueing says that an HTLC which arrives unasked will have to wait.
	Queueing bool
	// Rate is the HTLCs that arrive in a second.
	Rate float64
}

// Door is where a machine's peers come in.
type Door interface {
	// Congested reports whether the machine's network is full, or has just been.
	Congested() bool
	// KeptOut reports whether that has kept callers out so lately.
	KeptOut(within time.Duration) bool
}

// Controller is shared by the shards that one machine leads, since they share its processors. The zero value is ready for use.
type Controller struct {
	// NetworkWait, if set, says how long messages between machines are being queued.
	NetworkWait func() time.Duration
	// Door, if set, says what a full network is doing to the machine's callers.
	Door Door
	// Restarted, if set, reports whether the crowd that follows a restart has been at the door so lately.
	Restarted func(within time.Duration) bool

	mu      sync.Mutex
	clients []*Client
	limiter limiter
	queue   queue
	// admissions and refusals are those that have yet to be spread out.
	admissions, refusals leakyBucket
	refused              uint64
}

// Figures returns the limit on payments in flight, which is zero if there is none, and how many requests it has refused in all.
func (c *Controller) Figures() (limit int, refused uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.limiter.active && len(c.clients) > 0 {
		limit = int(c.limiter.limit)
	}
	return limit, c.refused
}

// Wait returns how long events were queued in the last half second, on average, with a payment's wait in line spread
// over its passes. It is zero unless there are payments to speak of, since only those are helped by moving a shard.
func (c *Controller) Wait(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.limiter.period.began).Abs() > CountsFor || c.limiter.worked == 0 {
		return 0
	}
	return mean(c.limiter.waits[:standingPeriods/2]) + c.queue.line(now).waited/passes
}

// Fixed returns a Controller that always has the given limit, whatever the load, and has payers ask. It is for tests.
func Fixed(limit int) *Controller {
	c := FixedLine(limit)
	c.limiter.asking.on = true
	return c
}

// FixedLine is like Fixed, but nobody is told to ask.
func FixedLine(limit int) *Controller {
	return &Controller{limiter: limiter{fixed: true, active: true, limit: float64(limit)}}
}

// leakyBucket is the time until which the events in it would last, if they were evenly spaced.
type leakyBucket struct{ until time.Time }

// level takes a time that is too far ahead for a clock that has gone back.
func (b *leakyBucket) level(now time.Time) time.Duration {
	if level := b.until.Sub(now); level <= 2*LongestRetry {
		return min(max(level, 0), LongestRetry)
	}
	return 0
}

func (b *leakyBucket) add(now time.Time, events int, perSecond float64) {
	b.until = now.Add(b.level(now) + min(time.Duration(float64(events)/perSecond*float64(time.Second)), time.Second))
}

func (b *leakyBucket) spill(now time.Time, most time.Duration) {
	b.until = now.Add(min(b.level(now), most))
}

// Client is one shard's access to the Controller.
type Client struct {
	controller *Controller
	// inFlight is as reported, plus what has been admitted since.
	inFlight int
	reported time.Time
	decided  []*Request
}

// Join is for a shard that has begun to lead here.
func (c *Controller) Join() *Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	client := &Client{controller: c}
	c.clients = append(c.clients, client)
	return client
}

// Leave withdraws the shard's payments and requests.
func (s *Client) Leave() {
	c := s.controller
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clients = slices.DeleteFunc(c.clients, func(other *Client) bool { return other == s })
	c.queue.remove(func(r *Request) bool { return r.client == s })
}

// Exchange takes a report, and returns the shard's requests that have been decided since the last.
func (s *Client) Exchange(now time.Time, report Report) (status Status, decided []*Request) {
	c := s.controller
	c.mu.Lock()
	defer c.mu.Unlock()
	s.inFlight, s.reported = report.InFlight, now
	for _, r := range s.decided {
		if r.Admitted {
			s.inFlight += r.Payments
		}
	}
	for _, r := range report.Requests {
		r.client, r.patience = s, askWait
		if r.Sent {
			r.patience = LongestWait
		}
		c.queue.push(r, now)
	}
	for _, r := range report.Withdrawn {
		r.withdrawn, r.patience = true, 0
	}
	p := &c.limiter.period
	p.line, p.backlog, p.retryAfter = c.queue.line(now), c.queue.backlog, c.refusals.level(now)
	p.restarted = c.Restarted != nil && c.Restarted(longestStorm)
	c.limiter.observe(now, report, c.inFlight, c.NetworkWait)
	if c.Door != nil && c.Door.KeptOut(giveWayFor) {
		c.limiter.giveWay()
	}
	// A peer that must ask pings five times less often, so on a full network they ask even if all are admitted.
	// So they do as they return after a restart, when they bring more than a line can hold, and the oldest must go first.
	crowded := c.Door != nil && c.Door.Congested() || c.Restarted != nil && c.Restarted(returnTime)
	if crowded && c.limiter.active {
		c.limiter.insist()
	}
	c.decide(now)
	decided, s.decided = s.decided, nil
	status = Status{
		Asking: c.limiter.asking.on || crowded, PerPeer: math.MaxInt32,
		RetryAfter: max(c.refusals.level(now), shortestRetry), Queueing: c.queue.holdsUp(now), Rate: c.limiter.rate,
	}
	for _, r := range decided {
		if !r.Admitted {
			r.RetryAfter = cmp.Or(r.RetryAfter, status.RetryAfter)
		}
	}
	if c.limiter.active {
		status.PerPeer = max(int(c.limiter.limit)/peerShare, leastPerPeer)
	}
	// While there is room and no line, a Request would only cost its payment a Step.
	status.Limiting = status.Asking || c.limiter.active && (!c.queue.empty() || float64(c.inFlight(now)) >= c.limiter.limit)
	return status, decided
}

func (c *Controller) inFlight(now time.Time) (total int) {
	for _, s := range c.clients {
		if now.Sub(s.reported).Abs() < CountsFor {
			total += s.inFlight
		}
	}
	return total
}

// decide admits requests while there is room, and refuses those that have waited too long.
func (c *Controller) decide(now time.Time) {
	switch a := c.limiter.asking; {
	case !a.on:
		c.queue.backlog = 0
	case a.overflow && a.age == 0:
		c.queue.backlog = longestLine
	}
	c.queue.inOrder = c.limiter.inOrder()
	if c.queue.empty() {
		return
	}
	for inFlight := c.inFlight(now); !c.queue.empty() && c.hasRoom(now, inFlight); {
		r := c.queue.pop(c.limiter.lineFirst())
		if c.limiter.active { // Otherwise nothing bounds the bucket, and a limit that is then set would admit nobody for seconds.
			c.admissions.add(now, r.Payments, paceRatio*c.limiter.capacity())
		}
		if r.Sent {
			c.limiter.period.released += r.Payments
		}
		r.Admitted, inFlight = true, inFlight+r.Payments
		r.client.inFlight, r.client.decided = r.client.inFlight+r.Payments, append(r.client.decided, r)
	}
	c.queue.expire(now, func(r *Request) {
		r.client.decided = append(r.client.decided, r)
		if !r.withdrawn {
			c.refuse(now, r)
		}
	})
}

// refuse says when a payment should come back. After a restart or behind a full line, that is when it will be as old as those that are admitted.
func (c *Controller) refuse(now time.Time, r *Request) {
	c.limiter.period.refused = true
	c.refused++
	longest := c.limiter.longestRetry()
	if c.queue.inOrder && (c.limiter.asking.overflow || c.limiter.period.restarted) {
		c.refusals.until = now.Add(min(c.queue.backlog, longest))
		r.RetryAfter = max(min(c.queue.backlog-r.Age, longest), shortestRetry)
		return
	}
	c.refusals.add(now, 1, c.retryRate(now))
	c.refusals.spill(now, longest)
}

// retryRate is how many refused payers should come back in a second.
func (c *Controller) retryRate(now time.Time) float64 {
	if c.refusals.level(now) > holdOffFrom {
		return holdOffRatio * c.limiter.capacity()
	}
	return retryRatio * c.limiter.capacity()
}

func (c *Controller) hasRoom(now time.Time, inFlight int) bool {
	return !c.limiter.active || float64(inFlight) < c.limiter.limit && c.admissions.level(now) < paceBurst
}
