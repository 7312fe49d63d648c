package graph

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

const (
	// inputRate is how many bytes of gossip a routing peer may send in a second, and maxQueued how many may wait.
	inputRate = 2_000_000
	maxQueued = 4 << 20
	// queueOverhead is what a message counts for beyond its bytes, so that tiny ones are not free.
	queueOverhead = 64
	// maxMessage leaves room for real node announcements, which reach 7 kB by setting very high feature bits.
	maxMessage = 16 << 10

	// A peer that earns maxPenalty within an hour has its gossip ignored for muteFor.
	maxPenalty = 100 * forgeryPenalty
	muteFor    = time.Hour
	// Honest peers send channels that have closed, but each costs a look-up.
	closedPenalty  = 1
	forgeryPenalty = 100
)

// received is a message that has not been verified.
type received struct {
	data    []byte
	decoded lnwire.Message // nil until it leaves the queue
	from    *inbox
	origin  origin
	due     bool // It counts in from.due.
}

// weight is how many messages it counts for while it waits for the chain.
func (r *received) weight() int { return 1 + len(r.data)/1024 }

// inbox bounds what one routing peer's gossip can cost. It outlasts the peer's links, so that reconnecting gains nothing.
// Past a bound gossip is dropped, because pausing the socket would hold up the peer's payments.
type inbox struct {
	peer ln.NodeID
	log  *slog.Logger
	rate *rate.Limiter
	// held counts its messages that wait for the chain.
	held atomic.Int32
	// due counts those of them that are announcements of channels deep enough to be looked up.
	due atomic.Int32
	// lost says that some were dropped, so that the peer should be queried again.
	lost atomic.Bool
	// missing has channels that the peer seems to know, and we do not.
	missing chan listing

	mu          sync.Mutex
	queue       []received
	queued      int // bytes
	unfinished  int // messages in the queue or with the verifier
	penalty     int
	penaltyFrom time.Time
	mutedUntil  time.Time
}

func newInbox(peer ln.NodeID, log *slog.Logger) *inbox {
	return &inbox{peer: peer, log: log, rate: rate.NewLimiter(inputRate, maxQueued), missing: make(chan listing, queryBatch)}
}

// admit reports whether there is room for a message of some size.
func (in *inbox) admit(size int) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	size += queueOverhead
	if in.queued+size <= maxQueued && in.rate.AllowN(time.Now(), size) {
		return true
	}
	in.lost.Store(true)
	return false
}

func (in *inbox) push(r received) {
	in.mu.Lock()
	defer in.mu.Unlock()
	r.from = in
	in.queue = append(in.queue, r)
	in.queued += len(r.data) + queueOverhead
	in.unfinished++
}

// take returns the oldest messages. The caller must then call finish.
func (in *inbox) take(most int) []received {
	in.mu.Lock()
	defer in.mu.Unlock()
	taken := slices.Clone(in.queue[:min(most, len(in.queue))])
	clear(in.queue[:len(taken)])
	in.queue = in.queue[len(taken):]
	for _, r := range taken {
		in.queued -= len(r.data) + queueOverhead
	}
	return taken
}

func (in *inbox) finish(messages int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.unfinished -= messages
}

// backlog counts the messages that have been neither accepted nor dropped yet.
func (in *inbox) backlog() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.unfinished + int(in.held.Load())
}

func (in *inbox) muted() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return time.Now().Before(in.mutedUntil)
}

func (in *inbox) penalize(penalty int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := time.Now()
	if now.Before(in.mutedUntil) {
		return
	}
	if now.Sub(in.penaltyFrom) >= time.Hour {
		in.penalty, in.penaltyFrom = 0, now
	}
	in.penalty += penalty
	if in.penalty >= maxPenalty {
		in.mutedUntil = now.Add(muteFor)
		in.log.Warn("a routing peer sends false gossip; ignoring its gossip for an hour", "peer", in.peer)
	}
}
