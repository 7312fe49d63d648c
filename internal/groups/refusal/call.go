package refusal

import (
	"sync"
	"time"

	"harborlane.example/spliced/internal/op"
)

// maxProbes is how often a call asks for a refusal's age, while the doubt is within the time that asking takes.
const maxProbes = 4

// Front is one machine's memory of the refusals that it has passed on. The zero value is ready, and safe for concurrent use.
type Front struct {
	mu    sync.Mutex
	heard recent[heard]
}

type heard struct {
	refusals uint64
	at       time.Time
}

// Call is one keyed call on its way.
type Call struct {
	front   *Front
	name    string
	arrived time.Time
	next    op.Keyed
	sent    time.Time
	probes  int
}

// Begin starts a call that reached this machine no earlier than arrived. With a refusal it only has that counted.
func (f *Front) Begin(request any, arrived time.Time, refusal *op.Error) *Call {
	c := &Call{front: f, name: nameOf(request), arrived: arrived, next: op.Keyed{Request: request, Refusal: refusal}}
	f.mu.Lock()
	defer f.mu.Unlock()
	if h, ok := f.heard.get(c.name); ok && !h.at.After(arrived) {
		c.next.Refusals = h.refusals
	}
	return c
}

// Expire has the request refused if it would begin after a time by its group's clock.
func (c *Call) Expire(at time.Time) { c.next.Until = at }

// Next returns what to send to the request's group.
func (c *Call) Next(now time.Time) *op.Keyed {
	c.sent = now
	return new(c.next)
}

// Take is given the answer to Next, and returns the answer to the request, or nil if Next must be sent.
func (c *Call) Take(answer any, now time.Time) any {
	switch a := answer.(type) {
	case *op.Overtaken:
		c.weigh(a, now)
		return nil
	case *op.Refused:
		c.front.mu.Lock()
		defer c.front.mu.Unlock()
		c.front.heard.put(c.name, heard{a.Refusals, now})
		if a.Payment != nil {
			return a.Payment
		}
		return a.Error
	case *op.Error:
		return Unheard(a)
	}
	return answer
}

// Unheard is the answer to a keyed call that could not be put to its group, which alone knows what the key has done.
func Unheard(why *op.Error) *op.Error {
	return op.Errorf(op.NoAnswer, "%s; the request may still take effect", why.Message)
}

// weigh lets the call go on only if it is surely younger than the last refusal.
func (c *Call) weigh(o *op.Overtaken, now time.Time) {
	age := Between(c.arrived, now)
	doubt := age + age/1000 - o.Age // clocks differ in rate too
	switch c.probes++; {
	case doubt < 0 || o.Refusals == 0:
		c.next.Refusals = o.Refusals
	case doubt <= now.Sub(c.sent) && c.probes < maxProbes:
	case o.Last != nil && o.Last.Code.Retryable():
		c.next.Refusal = o.Last
	default:
		c.next.Refusal = op.Errorf(op.Unavailable, "the same request may have been refused while this call was under way, so it was not carried out; repeat it")
	}
}

// Between is the time from one reading of a machine's clock to a later one. The monotonic clock stops while the machine sleeps.
func Between(earlier, later time.Time) time.Duration {
	return max(later.Sub(earlier), later.Round(0).Sub(earlier.Round(0)))
}
