package refusal

import (
	"sync"
	"time"

	"harborlane.example/spliced/internal/contract/op"
)

// maxProbes is how often a call asks for a refusal's age, while the doubt is within the time that asking takes.
const maxProbes = 4

// Front is one machine's or client's memory of the refusals that it has passed on. The zero value is ready, and safe for concurrent use.
type Front struct {
	mu    sync.Mutex
	heard recent[heard]
}

type heard struct {
	refusals uint64
	at       time.Time
}

// Hear notes a request's count of refusals.
func (f *Front) Hear(name string, refusals uint64, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heard.put(name, heard{refusals, now})
}

// Heard returns the last such count if that was noted by a time, and otherwise zero.
func (f *Front) Heard(name string, by time.Time) (refusals uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h, ok := f.heard.get(name); ok && !h.at.After(by) {
		return h.refusals
	}
	return 0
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
	c.next.Refusals = f.Heard(c.name, arrived)
	return c
}

// Name gives the count of refusals that the caller has seen. The time of the call's arrival then plays no part.
func (c *Call) Name(refusals uint64) { c.next.Refusals, c.next.Named = refusals, true }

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
		c.front.Hear(c.name, a.Refusals, now)
		failure := counted(a.Error, a.Refusals)
		if a.Payment == nil {
			return failure
		}
		payment := *a.Payment
		payment.Failure = failure
		return &payment
	case *op.Error:
		if a.Code != op.OutcomeUnknown { // which promises nothing, and so needs no count
			return Unheard(a)
		}
	}
	return answer
}

// Unheard is the answer to a keyed call that could not be put to its group, which alone knows what the key has done.
func Unheard(why *op.Error) *op.Error {
	return op.Errorf(op.NoAnswer, "%s; the request may still take effect", why.Message)
}

// weigh lets the call go on only if it is surely younger than the last refusal.
func (c *Call) weigh(o *op.Overtaken, now time.Time) {
	doubt := Doubt(c.arrived, now, o.Age)
	switch c.probes++; {
	case doubt < 0 || o.Refusals == 0:
		c.next.Refusals = o.Refusals
	case doubt <= now.Sub(c.sent) && c.probes < maxProbes:
	case o.Last != nil && o.Last.Code.Retryable() && o.Last.Code != op.StaleAttempt:
		c.next.Refusal = o.Last
	default:
		c.next.Refusal = Overtaken()
	}
}

// Doubt is negative if a call that began at some time is surely younger than a refusal of at least some age.
func Doubt(began, now time.Time, refusedAgo time.Duration) time.Duration {
	age := Between(began, now)
	return age + age/1000 - refusedAgo // clocks differ in rate too
}

// Overtaken is the answer to a call that may be older than a refusal.
func Overtaken() *op.Error {
	return op.Errorf(op.Unavailable, "the same request may have been refused while this call was under way, so it was not carried out; repeat it")
}

func counted(err *op.Error, refusals uint64) *op.Error {
	failure := *err
	failure.Refusals = refusals
	return &failure
}

// Between is the time from one reading of a machine's clock to a later one. The monotonic clock stops while the machine sleeps.
func Between(earlier, later time.Time) time.Duration {
	return max(later.Sub(earlier), later.Round(0).Sub(earlier.Round(0)))
}
