package peer

import (
	"container/list"
	"net"
	"sync"
	"time"

	"harborlane.example/spliced/internal/sys/bell"
)

const (
	// A source crowds the door if it holds over 1/crowdingShare of the places, and one of them has
	// taken 1/crowdingGrace of its grace. Honest phones behind one address finish sooner than that.
	crowdingShare = 8
	crowdingGrace = 4
	// The oldest 1/patientShare of the places are never taken for being slow. When all handshakes outlast their
	// grace, as on a starved host or a full link, each would otherwise be put out by one that then has the same fate.
	patientShare = 4
	// maxOwnSources bounds the addresses that are remembered as our own machines'.
	maxOwnSources = 4096
)

// handshakes bounds the accepted connections that have not yet said who they are.
//
// At the bound a newcomer waits, and those behind it wait in line, so a storm of honest
// peers is served in order. It takes the place of one that has had its grace, so silent
// connections cannot keep the door shut. Nobody waits for a source that crowds the door: others take
// its places, and its own newcomers are turned away, so that they do not hold up the line.
type handshakes struct {
	most  int
	grace time.Duration
	freed bell.Bell

	mu      sync.Mutex
	pending list.List // of *handshake, oldest first
	held    map[source]int
	own     map[source]struct{}
	// large counts the sources that hold over their share. Without one, no place needs to be looked at.
	large int
}

func newHandshakes(l Limits) *handshakes {
	return &handshakes{
		most: l.Handshakes, grace: l.Handshake / 5, freed: bell.New(), held: map[source]int{}, own: map[source]struct{}{},
	}
}

type handshake struct {
	socket net.Conn
	source source
	began  time.Time
	place  *list.Element // nil once given up
}

// trust exempts the address of a connection that has proved to come from one of our machines.
func (h *handshakes) trust(socket net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.own) < maxOwnSources {
		h.own[sourceOf(socket)] = struct{}{}
	}
}

// enter waits for a place, and returns the function that gives it up, or nil if stopped or turned away.
func (h *handshakes) enter(socket net.Conn, stop <-chan struct{}) (leave func()) {
	newcomer := &handshake{socket: socket, source: sourceOf(socket)}
	for {
		switch placed, wait := h.try(newcomer, time.Now()); {
		case placed:
			return func() {
				h.mu.Lock()
				h.remove(newcomer)
				h.mu.Unlock()
				h.freed.Ring()
			}
		case wait == 0 || !sleep(wait, stop, h.freed):
			return nil
		}
	}
}

// try gives newcomer a place, or says when to try again. No wait means that it is turned away.
func (h *handshakes) try(newcomer *handshake, now time.Time) (placed bool, wait time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pending.Len() >= h.most {
		oldest := h.oldestExpendable()
		left := h.grace - now.Sub(oldest.began)
		victim := h.crowding(now)
		switch {
		case victim != nil && victim.source != newcomer.source:
		case left <= 0:
			victim = oldest
		case victim != nil:
			return false, 0
		default:
			return false, min(left, h.grace/crowdingGrace/2)
		}
		h.remove(victim)
		victim.socket.Close()
	}
	newcomer.began, newcomer.place = now, h.pending.PushBack(newcomer)
	h.count(newcomer.source, 1)
	return true, 0
}

// oldestExpendable needs mu, and every place to be taken.
func (h *handshakes) oldestExpendable() *handshake {
	e := h.pending.Front()
	for range h.most / patientShare {
		e = e.Next()
	}
	return e.Value.(*handshake)
}

// crowding returns the oldest handshake of the source that crowds the door most, or nil. It needs mu.
func (h *handshakes) crowding(now time.Time) (worst *handshake) {
	most := h.share()
	for e := h.pending.Front(); e != nil && h.large > 0; e = e.Next() {
		p := e.Value.(*handshake)
		if now.Sub(p.began) < h.grace/crowdingGrace {
			break
		}
		if held := h.held[p.source]; held > most && !p.source.local() {
			if _, own := h.own[p.source]; !own {
				worst, most = p, held
			}
		}
	}
	return worst
}

// remove needs mu.
func (h *handshakes) remove(p *handshake) {
	if p.place == nil {
		return
	}
	h.pending.Remove(p.place)
	p.place = nil
	h.count(p.source, -1)
}

func (h *handshakes) share() int { return max(1, h.most/crowdingShare) }

// count gives a source one place more or less. It needs mu.
func (h *handshakes) count(from source, change int) {
	before := h.held[from]
	after := before + change
	if min(before, after) == h.share() && !from.local() {
		h.large += change
	}
	h.held[from] = after
	if after == 0 {
		delete(h.held, from)
	}
}
