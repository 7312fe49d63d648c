package peer

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// settle links a peer, and returns once every machine on its way knows its standing.
func settle(door, leader *machine, key int, customer bool) client {
	c := door.visit(key)
	up := next[Up](leader)
	if up.Handled(); customer {
		Vouch(up.Link)
	}
	c.answers()
	return c
}

func (c client) answers() {
	c.t.Helper()
	c.say(&lnwire.Ping{})
	hear[*lnwire.Pong](c)
}

func TestAFullMachineClosesItsOldestStrangerForACaller(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Sockets: 3}))
	customer, older, newer := settle(hub, hub, 10, true), settle(hub, hub, 11, false), settle(hub, hub, 12, false)
	open, _ := hub.Sockets()
	require.Equal(t, 1, open, "strangers do not make a machine count as full")
	hub.visit(phoneKey).answers()
	older.hungUp()
	newer.answers()
	customer.answers()
}

func TestAMachineThatIsFullOfCustomersClosesNone(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Sockets: 1}))
	customer := settle(hub, hub, 10, true)
	hungUp(t, hub.socket())
	customer.answers()
}

func TestAFullMachineClosesTheRelayOfAStrangerAndNotOfACustomer(t *testing.T) {
	t.Parallel()
	front, leader := start(t, hubKey, limited(Limits{Sockets: 4})), start(t, hubKey)
	front.leader.Store(leader)
	customer, stranger := settle(front, leader, 10, true), settle(front, leader, 11, false)
	c := front.shake(phoneKey)
	stranger.hungUp()
	c.say(initFor(&Config{Chain: testChain}))
	hear[*lnwire.Redirect](c)
	customer.answers()
}

func TestTheSourceWithTheMostGivesWay(t *testing.T) {
	m := NewManager(Config{Key: secret(hubKey), Limits: Limits{Sockets: 4}})
	call := func(ip string) *caller {
		c := &caller{ip: ip}
		m.accept(c)
		return c
	}
	newUser := call("198.51.100.1")
	m.noteStanding(newUser, nil, true)
	silent := []*caller{call("192.0.2.1"), call("192.0.2.1"), call("192.0.2.1")}
	require.True(t, call("192.0.2.1").closed, "a source does not push out its own callers")
	require.False(t, call("198.51.100.2").closed)
	require.Equal(t, []bool{false, false, false, true}, []bool{newUser.closed, silent[0].closed, silent[1].closed, silent[2].closed})
}

func TestSourcesTakeTurnsInTheLine(t *testing.T) {
	const sources, each = 8, 100
	l := newLine(sources * each)
	for i := range sources * each {
		require.Nil(t, l.join(&caller{ip: fmt.Sprintf("192.0.2.%d", i%sources)}))
	}
	extra, phone := &caller{ip: "192.0.2.1"}, &caller{ip: "198.51.100.1"}
	require.Same(t, extra, l.join(extra), "the crowd cannot hold up the kernel's queue")
	out := l.join(phone)
	require.NotNil(t, out)
	require.NotSame(t, phone, out)
	l.close()
	var order []net.Conn
	for c := l.next(); c != nil; c = l.next() {
		order = append(order, c)
	}
	require.Len(t, order, sources*each)
	require.Same(t, phone, order[sources])
	require.Equal(t, newCensus(), l.census)
}
