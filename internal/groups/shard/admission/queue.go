package admission

import (
	"container/heap"
	"slices"
	"time"
)

const (
	// A payer that has asked is answered within askWait, since it costs little to ask again.
	askWait = 200 * time.Millisecond
	// LongestWait is for an HTLC that has been sent without asking. To fail it costs half as much as to forward it.
	LongestWait = 5 * time.Second
	// Up to shortBacklog, every payment waits its turn. Past that, the oldest would use all the capacity for
	// as long as their payers kept trying, and every payment would be late. So first attempts are then favoured.
	// A backlog that has grown slowly, or in a storm, may still clear, and is served in order up to longBacklog.
	shortBacklog, longBacklog = 4 * time.Second, 20 * time.Second
	// A kind that is favoured leaves one turn in so many to the rest.
	turns = 4
	// The backlog is the mean age of about so many retries that were admitted last.
	backlogMemory = 32
)

// Request is a peer's wish to begin payments.
type Request struct {
	Payments int
	// Sent says that they have arrived without asking, and are waiting to be read.
	Sent bool
	// Age is the time since the payment's first attempt, and zero for that attempt.
	Age time.Duration
	// Peer and ID are for the shard's own use.
	Peer any
	ID   uint64
	// Admitted is the decision, and RetryAfter how long the payer of one that is refused should wait.
	Admitted   bool
	RetryAfter time.Duration

	client *Client
	queued time.Time
	rank   int64
	// patience is how long it may wait for room.
	patience  time.Duration
	withdrawn bool
}

// lane is a heap of requests of one kind, with the lowest rank first.
type lane []*Request

func (l lane) Len() int           { return len(l) }
func (l lane) Less(i, j int) bool { return l[i].rank < l[j].rank }
func (l lane) Swap(i, j int)      { l[i], l[j] = l[j], l[i] }
func (l *lane) Push(r any)        { *l = append(*l, r.(*Request)) }

func (l *lane) Pop() any {
	last := len(*l) - 1
	r := (*l)[last]
	*l = slices.Delete(*l, last, last+1)
	return r
}

// queue holds the undecided requests, and chooses who goes next.
type queue struct {
	sent, first, retries lane
	// popped counts all requests that were admitted, and asked those that were not Sent.
	popped, asked int
	// backlog is how long refused payments have lately waited in all.
	backlog time.Duration
	// inOrder says that the oldest go first, even past shortBacklog.
	inOrder bool
	expired time.Time
	// unread counts the payments of the requests that are Sent.
	unread int
}

// line is the HTLCs that wait unread.
type line struct {
	payments int
	// waited is that of the first.
	waited time.Duration
}

func (q *queue) line(now time.Time) line {
	if len(q.sent) == 0 {
		return line{}
	}
	return line{q.unread, now.Sub(q.sent[0].queued)}
}

func (q *queue) empty() bool { return len(q.sent)+len(q.first)+len(q.retries) == 0 }

func (q *queue) push(r *Request, now time.Time) {
	to := &q.retries
	r.queued, r.rank = now, now.Add(-r.Age).UnixNano()
	switch {
	case r.Sent:
		to, q.unread = &q.sent, q.unread+r.Payments
	case r.Age == 0:
		// The newest goes first. Otherwise each that is admitted would first wait until it was nearly refused.
		to, r.rank = &q.first, -r.rank
	}
	heap.Push(to, r)
}

// pop takes the next request. The queue must not be empty.
// With lineFirst, all HTLCs that were sent go before those that are asked for.
func (q *queue) pop(lineFirst bool) *Request {
	q.popped++
	if len(q.sent) > 0 && (lineFirst || q.popped%turns != 0) || len(q.first)+len(q.retries) == 0 {
		r := heap.Pop(&q.sent).(*Request)
		q.unread -= r.Payments
		return r
	}
	q.asked++
	if len(q.first) > 0 && q.backlog > shortBacklog && !q.inOrder && q.asked%turns != 0 || len(q.retries) == 0 {
		return heap.Pop(&q.first).(*Request)
	}
	r := heap.Pop(&q.retries).(*Request)
	oldest := 2 * shortBacklog // The age is the payer's word.
	if q.inOrder {
		oldest = longBacklog + shortBacklog
	}
	q.backlog += (min(r.Age, oldest) - q.backlog) / backlogMemory
	return r
}

func (q *queue) remove(unwanted func(*Request) bool) {
	for _, l := range [...]*lane{&q.sent, &q.first, &q.retries} {
		*l = slices.DeleteFunc(*l, unwanted)
		heap.Init(l)
	}
	q.unread = 0
	for _, r := range q.sent {
		q.unread += r.Payments
	}
}

// expire removes the requests that have waited too long, once in each PollEvery.
func (q *queue) expire(now time.Time, refuse func(*Request)) {
	if now.Sub(q.expired).Abs() < PollEvery {
		return
	}
	q.expired = now
	q.remove(func(r *Request) bool {
		if now.Sub(r.queued).Abs() < r.patience {
			return false
		}
		refuse(r)
		return true
	})
}

func (q *queue) holdsUp(now time.Time) bool { return q.line(now).waited >= askWait }
