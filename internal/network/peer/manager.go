package peer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/sys/workers"
)

const (
	// crossingWindow is how close in time two opposite dials must be to count as simultaneous.
	crossingWindow = 5 * time.Second
	// The wait for a leader looks ever less often, since thousands may be waiting.
	firstLeaderPoll = 20 * time.Millisecond
	lastLeaderPoll  = 160 * time.Millisecond
	// handOverWait is how long a link that lost its shard waits to hear where that went.
	handOverWait = 100 * time.Millisecond
)

var (
	errNoLeader  = errors.New("the peer's shard has no leader")
	errElsewhere = errors.New("the peer's shard leads on another machine")
	errDuplicate = errors.New("another link to the peer is preferred")
)

// Manager owns one machine's peer connections. It runs no goroutine until it serves or dials.
type Manager struct {
	cfg Config
	// trampoline, once set, replaces that of cfg.
	trampoline atomic.Pointer[ln.Policy]
	identity   *noise.Identity
	handshakes *handshakes
	turnstile  *turnstile
	admission  *admission
	throttle   *throttle
	workers    *workers.Pool
	redirects  *redirects
	bypassed   atomic.Bool
	backlog    backlog
	unread     atomic.Int64 // the sum of the links'
	linked     atomic.Int64 // counts the links
	expected   expectations
	addresses  atomic.Pointer[lnwire.Addresses]
	crowded    rate.Sometimes
	ctx        context.Context
	cancel     context.CancelFunc
	running    sync.WaitGroup

	mu       sync.Mutex
	sockets  map[net.Conn]struct{}
	dialling int // sockets that are not yet connected
	guests   guests
	jam      jam
	links    map[ln.NodeID]*session
	ways     ways // of the links
	kept     map[ln.NodeID]*keeper
	// parted is the keeper that was last forgotten. A phone comes back to the same hub, and what it
	// knew then saves it a redirect.
	parted *keeper
}

// NewManager returns a Manager with no connections.
func NewManager(cfg Config) *Manager {
	cfg.Limits = cfg.Limits.withDefaults()
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Dial == nil {
		cfg.Dial = dialTCP
	}
	m := &Manager{
		cfg:        cfg,
		identity:   noise.NewIdentity(cfg.Key),
		handshakes: newHandshakes(cfg.Limits),
		turnstile:  newTurnstile(),
		admission:  newAdmission(cfg.Limits),
		throttle:   newThrottle(),
		redirects:  newRedirects(cfg.Limits),
		guests:     newGuests(),
		backlog:    backlog{limit: cfg.Limits.AllOutput, links: map[*session]stuck{}},
		crowded:    rate.Sometimes{Interval: time.Minute},
		sockets:    map[net.Conn]struct{}{},
		links:      map[ln.NodeID]*session{},
		kept:       map[ln.NodeID]*keeper{},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.workers = workers.NewPool(m.ctx.Done())
	return m
}

// Close ends every listener and connection. Nothing is delivered after it returns.
func (m *Manager) Close() {
	m.mu.Lock()
	m.cancel()
	for _, s := range m.links {
		s.end(net.ErrClosed, 0)
	}
	for socket := range m.sockets {
		socket.Close()
	}
	m.mu.Unlock()
	m.running.Wait()
}

// register makes s its peer's link, and returns the link that it displaces.
func (m *Manager) register(s *session) (old *session, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	old = m.links[s.peer]
	if old != nil && !m.displaces(s, old) {
		return nil, errDuplicate
	}
	if old != nil {
		m.ways.count(old, -1)
	}
	m.links[s.peer] = s
	m.linked.Store(int64(len(m.links)))
	if m.ways.count(s, 1); m.ways.straight == 0 && m.ways.stranded >= bypassedBy {
		m.bypassed.Store(true)
	}
	return old, nil
}

// displaces picks between two links to one peer in a way that both ends agree on. The later one
// wins, since the earlier may be dead. But two dials that cross can reach the ends in opposite
// orders, so then the one from the lower node id wins.
func (m *Manager) displaces(s, old *session) bool {
	apart := s.conn.began.Sub(old.conn.began)
	switch {
	case old.ending():
		return true
	case s.dialled == old.dialled || apart.Abs() > crossingWindow:
		return apart >= 0
	}
	self := m.identity.Public()
	return s.dialled == (bytes.Compare(self[:], s.peer[:]) < 0)
}

func (m *Manager) unregister(s *session) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.links[s.peer] == s {
		delete(m.links, s.peer)
		m.linked.Store(int64(len(m.links)))
		m.ways.count(s, -1)
	}
}

func (m *Manager) linkTo(peer ln.NodeID) *session {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.links[peer]
}

// visitLinks does not wait for the visits.
func (m *Manager) visitLinks(visit func(*session)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	links := slices.Collect(maps.Values(m.links))
	m.running.Go(func() {
		for _, s := range links {
			visit(s)
		}
	})
}

// awaitLeader is Locate with a short wait for an election to finish. It returns "" for here.
func (m *Manager) awaitLeader(ctx context.Context, peer ln.NodeID, patience time.Duration) (addr string, err error) {
	deadline := time.Now().Add(patience)
	for poll := firstLeaderPoll; ; poll = min(2*poll, lastLeaderPoll) {
		var moved <-chan struct{}
		if m.cfg.Moved != nil {
			moved = m.cfg.Moved(peer)
		}
		here, addr := m.cfg.Locate(peer)
		switch {
		case here:
			return "", nil
		case addr != "":
			return addr, nil
		case time.Now().After(deadline) || !sleep(poll, ctx.Done(), moved):
			return "", errNoLeader
		}
	}
}

// sleep waits for d, or less if woken. It returns false if stopped.
func sleep(d time.Duration, stop, wake <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-stop:
		return false
	}
	return true
}
