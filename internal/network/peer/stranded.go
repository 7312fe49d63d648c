package peer

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/sys/socket"
)

// A peer may be unable to reach an address that the machines can, as behind a firewall. It then keeps coming back to be sent
// there. Such a peer is stranded, and is relayed like one that cannot be redirected. A crowded door looks the same, and a
// relay takes two more sockets. So each relay ends with another redirect, and lasts longer if the peer has come back from that.

const (
	// strandedTries is how often a peer is sent to an address in vain, besides the time in Limits.Stranded.
	strandedTries = 2
	// A peer that has not come back for redirectLife has arrived.
	redirectLife = time.Minute
	// maxRedirected bounds the peers whose redirects are remembered.
	maxRedirected = 1 << 14
	// rescuesPerSecond keeps relays from doubling a storm, in which peers come back because their leader is busy.
	rescuesPerSecond = 200
	// Each further relay lasts leaseGrowth times as long, up to mostGrowths times over.
	leaseGrowth, mostGrowths = 8, 3
	// bypassedBy is how many stranded peers, with none that came straight, show that no peer reaches a machine.
	bypassedBy = 64
)

// redirects remembers where peers were last sent.
type redirects struct {
	patience, firstLease time.Duration
	rescues              *rate.Limiter

	mu sync.Mutex
	// When recent is full it takes the place of older.
	recent, older map[ln.NodeID]redirected
}

type redirected struct {
	addr           string
	first, last    time.Time
	times, rescues int
}

func newRedirects(l Limits) *redirects {
	return &redirects{patience: l.Stranded, firstLease: l.Rescue, rescues: rate.NewLimiter(rescuesPerSecond, rescuesPerSecond), recent: map[ln.NodeID]redirected{}}
}

// stranded notes that a peer has to go to addr, and reports whether it should be taken there.
func (r *redirects) stranded(peer ln.NodeID, addr string, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	was := cmp.Or(r.recent[peer], r.older[peer])
	if was.addr != addr || now.Sub(was.last) > redirectLife {
		was = redirected{addr: addr, first: now}
	}
	r.note(peer, redirected{addr, was.first, now, was.times + 1, was.rescues})
	return was.times >= strandedTries && now.Sub(was.first) >= r.patience && r.rescues.AllowN(now, 1)
}

// note needs mu.
func (r *redirects) note(peer ln.NodeID, to redirected) {
	if len(r.recent) >= maxRedirected {
		r.older, r.recent = r.recent, map[ln.NodeID]redirected{}
	}
	r.recent[peer] = to
}

func (r *redirects) rescuesOf(peer ln.NodeID) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.recent[peer], r.older[peer]).rescues
}

// lease is how long a relay lasts after so many others. It is jittered, since a storm makes many at once.
func (r *redirects) lease(rescues int) time.Duration {
	lease := r.firstLease
	for range min(rescues, mostGrowths) {
		lease *= leaseGrowth
	}
	return lease + rand.N(lease)
}

// sendBack notes the end of a relay. If the peer comes back, it is stranded at once.
func (r *redirects) sendBack(peer ln.NodeID, addr string, rescues int, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.note(peer, redirected{addr, now.Add(-r.patience), now, strandedTries, rescues})
}

func (r *redirects) forget(peer ln.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.recent, peer)
	delete(r.older, peer)
}

// redirect sends a visitor to its leader, or takes it there if it is stranded and the leader agrees.
func (m *Manager) redirect(v *visitor, addr string) error {
	// The peer may come back only because the leader's door has ignored or refused it. A relay would double its packets and take two more sockets.
	if m.Congested() || m.siblings().Full(v.peer) {
		m.redirects.forget(v.peer)
	} else if v.stranded = m.redirects.stranded(v.peer, addr, time.Now()); v.stranded {
		if v.rescues = m.redirects.rescuesOf(v.peer); m.relay(v, addr) == nil {
			return nil
		}
		m.redirects.forget(v.peer)
	}
	_ = socket.HoldUntilClose(v.socket) // It only saves packets.
	return v.send(&lnwire.Redirect{Addr: addr})
}

var errNotStranded = errors.New("the peer has a link that needs no relay")

// linkedStraight tells a peer that only doubts its link, and so asks the other machines, from one that is stranded.
// The link is probed, in case it has died unnoticed.
func (m *Manager) linkedStraight(peer ln.NodeID) bool {
	s := m.linkTo(peer)
	if s == nil || s.conn.relayed || s.ending() {
		return false
	}
	m.Heard(peer, time.Now())
	return true
}

// ways counts a machine's links by how their callers came. The Manager's mu guards it.
type ways struct{ straight, stranded int }

// count takes 1 or -1.
func (w *ways) count(s *session, change int) {
	switch {
	case s.dialled:
	case !s.conn.relayed:
		w.straight += change
	case s.follows():
		w.stranded += change
	}
}

// Bypassed reports whether many peers have had to be relayed to this machine, and none has reached it since.
func (m *Manager) Bypassed() bool { return m.bypassed.Load() }
