package peer

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func (m *machine) awaitWaiting(links int) {
	m.t.Helper()
	require.Eventually(m.t, func() bool {
		m.admission.mu.Lock()
		defer m.admission.mu.Unlock()
		return len(m.admission.waiting) == links
	}, patience, time.Millisecond)
}

func TestLinksAreAdmittedInTurnAndMidSpliceFirst(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Admissions: 1, Admission: time.Hour}))
	hub.visit(10)
	up := next[Up](hub)
	hub.Prefer(id(12), true)
	hub.Prefer(id(12), false)
	hub.Prefer(id(14), true)
	for key := 11; key <= 14; key++ {
		hub.visit(key).say(&lnwire.Stfu{})
		hub.awaitWaiting(key - 10)
	}
	hub.Prefer(id(13), true)
	hub.quiet(moment)

	for _, key := range []int{14, 13, 11, 12} {
		up.Handled()
		up.Handled()
		up = next[Up](hub)
		require.Equal(t, id(key), up.Link.Peer())
		require.Same(t, up.Link, next[Received](hub).Link, "what it sent meanwhile is kept")
	}
}

func TestPlaceIsPassedOnWhenItsLinkEndsOrItsShardIsStuck(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Admissions: 1, Admission: time.Hour}))
	hub.visit(phoneKey)
	first := next[Up](hub)
	hub.visit(otherKey)
	hub.awaitWaiting(1)
	first.Dropped()
	hub.awaitWaiting(0)

	hub = start(t, hubKey, limited(Limits{Admissions: 1, Admission: moment}))
	began := time.Now()
	hub.visit(phoneKey)
	next[Up](hub)
	hub.visit(otherKey)
	next[Up](hub)
	require.GreaterOrEqual(t, time.Since(began), moment)
}

func TestWaitingLinkIsKeptAliveAndUnknownToItsShard(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Admissions: 1, Admission: time.Hour, Probe: 20 * time.Millisecond}))
	hub.visit(otherKey)
	inside := next[Up](hub)
	replaced := hub.visit(phoneKey)
	for range 2 {
		require.EqualValues(t, noPong, hear[*lnwire.Ping](replaced).PongBytes)
	}
	hear[*lnwire.Ping](hub.visit(phoneKey))
	inside.Handled()
	require.Equal(t, id(phoneKey), next[Up](hub).Link.Peer())
	hub.quiet(moment)

	// The test's clean-up requires that Close leaves nothing of a link that waits.
	hub.visit(10)
	hub.awaitWaiting(1)
}

func TestMidSplicePeerIsDialledMoreOften(t *testing.T) {
	k := &keeper{m: NewManager(Config{Key: secret(phoneKey)}), peer: id(hubKey)}
	pauses := map[time.Duration]bool{}
	for range 100 {
		k.m.Prefer(k.peer, true)
		soon := k.pause(100)
		k.m.Prefer(k.peer, false)
		require.Less(t, soon, lastRetry/2)
		require.GreaterOrEqual(t, k.pause(100), lastRetry/2)
		pauses[soon] = true
	}
	require.Greater(t, len(pauses), 50, "they are still spread out")
}

func TestPhoneThatComesBackSkipsTheRedirect(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t)
	phone := start(t, phoneKey)
	for _, visit := range []struct{ addrs, dials []string }{
		{[]string{front.addr}, []string{front.addr, leader.addr}},
		{[]string{front.addr}, []string{leader.addr}},
		{[]string{front.addr, front.addr}, []string{front.addr, leader.addr}}, // new addresses start afresh
	} {
		near, _ := connect(phone, leader, visit.addrs...)
		require.Equal(t, visit.dials, phone.takeDials())
		require.Eventually(t, func() bool {
			phone.mu.Lock()
			defer phone.mu.Unlock()
			return phone.kept[id(hubKey)].last != ""
		}, patience, time.Millisecond)
		phone.Forget(id(hubKey))
		near.Close()
		next[Down](phone)
		next[Down](leader)
	}
}

// caller is a connection that claims an address, and notes whether it was closed.
type caller struct {
	net.Conn
	ip     string
	closed bool
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.ip)} }

func (c *caller) Close() error {
	c.closed = true
	return nil
}

func TestOneSourceCannotCrowdTheDoor(t *testing.T) {
	const places, grace = 16, 2 * time.Second
	const waits, enters, refused = "waits", "enters", "refused"
	for name, c := range map[string]struct {
		crowd, newcomer string
		own             bool
		after           time.Duration
		outcome         string
		evicted         int // the index of the first connection is that of a slow bystander
	}{
		"a quick crowd is waited for":      {"192.0.2.1", "192.0.2.2", false, grace / 5, waits, -1},
		"and its own newcomers wait too":   {"192.0.2.1", "192.0.2.1", false, grace / 5, waits, -1},
		"a slow crowd gives way":           {"192.0.2.1", "192.0.2.2", false, grace / 4, enters, 1},
		"even before an overdue bystander": {"192.0.2.1", "192.0.2.2", false, grace, enters, 1},
		"and cannot add to itself":         {"192.0.2.1", "192.0.2.1", false, grace / 4, refused, -1},
		"until a place is overdue":         {"192.0.2.1", "192.0.2.1", false, grace, enters, places / patientShare},
		"an IPv6 network is one source":    {"2001:db8::1", "2001:db8::2", false, grace / 4, refused, -1},
		"and the next is another":          {"2001:db8::1", "2001:db8:0:1::1", false, grace / 4, enters, 1},
		"loopback is exempt":               {"127.0.0.1", "127.0.0.1", false, grace / 4, waits, -1},
		"so are our own machines":          {"192.0.2.1", "192.0.2.2", true, grace / 4, waits, -1},
	} {
		h, began := newHandshakes(Limits{Handshakes: places, Handshake: 5 * grace}), time.Now()
		try := func(c *caller, now time.Time) string {
			switch placed, wait := h.try(&handshake{socket: c, source: sourceOf(c)}, now); {
			case placed:
				return enters
			case wait > 0:
				return waits
			}
			return refused
		}
		callers := []*caller{{ip: "198.51.100.1"}}
		for range places - 1 {
			callers = append(callers, &caller{ip: c.crowd})
		}
		for _, each := range callers {
			require.Equal(t, enters, try(each, began), name)
		}
		if c.own {
			h.trust(callers[1])
		}
		require.Equal(t, c.outcome, try(&caller{ip: c.newcomer}, began.Add(c.after)), name)
		for i, each := range callers {
			require.Equal(t, i == c.evicted, each.closed, "%s: connection %d", name, i)
		}
	}
}

func TestOnlyARelayMakesItsSourceOurOwn(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t)
	front.visit(phoneKey)
	next[Up](leader)
	for m, own := range map[*machine]int{front: 0, leader: 1} {
		m.handshakes.mu.Lock()
		require.Len(t, m.handshakes.own, own)
		require.Empty(t, m.handshakes.held)
		m.handshakes.mu.Unlock()
	}
}

func TestAStormLetsOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const storm = 20 * turnstileWidth
	gate := newTurnstile()
	require.LessOrEqual(t, float64(gate.free.Limit()), 2000.0)
	gate.free.SetLimit(0) // or a thread that the host holds up earns free passes meanwhile
	var passed atomic.Int32
	var all sync.WaitGroup
	for range storm {
		all.Go(func() {
			gate.pass()
			passed.Add(1)
		})
	}
	for before := int32(0); before < storm; before = passed.Load() {
		runtime.Gosched()
		require.Less(t, passed.Load()-before, int32(storm/4))
	}
	all.Wait()
}

func TestHandshakesKeepPaceWithALongQueueForTheShards(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Admissions: 1, Admission: time.Hour, Handshake: time.Hour}))
	hub.visit(10)
	inside := next[Up](hub)
	long := hub.admission.longQueue
	for n := 1; n <= long; n++ {
		hub.visit(10 + n)
		hub.awaitWaiting(n)
	}

	phone, answered := start(t, phoneKey), make(chan error, 1)
	go func() {
		c, err := phone.open(t.Context(), hub.addr, id(hubKey), time.Hour)
		if err == nil {
			phone.release(c.socket)
		}
		answered <- err
	}()
	hub.quiet(moment)
	require.Empty(t, answered, "the shards are behind, so the handshake has to wait")
	inside.Handled()
	require.NoError(t, <-answered)
}

func TestACrowdsFirstHandshakesArePaced(t *testing.T) {
	t.Parallel()
	limits := Limits{Admissions: 64}.withDefaults()
	shards, door, stop := newAdmission(limits), newHandshakes(limits), make(chan struct{})
	shards.slowStart = newSlowStart(1)
	close(stop) // so that whatever would wait fails
	begun := 0
	for begun < limits.Handshakes && shards.paceHandshake(stop) && door.enter(&caller{ip: "127.0.0.1"}, stop) != nil {
		begun++
	}
	require.GreaterOrEqual(t, begun, limits.Admissions)
	require.LessOrEqual(t, begun, 4*limits.Admissions, "few handshakes begin before the shards have answered any link")
}
