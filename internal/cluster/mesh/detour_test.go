package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// muffled swallows what is written once it is told to, and still reads.
type muffled struct {
	net.Conn
	cut *atomic.Bool
}

func (m muffled) Write(b []byte) (int, error) {
	if m.cut.Load() {
		return len(b), nil
	}
	return m.Conn.Write(b)
}

type crew struct {
	machines []*Mesh
	last     []atomic.Value
}

// newCrew has a machine for each spoil, through which that one's connections to machine 2 go, unless it is nil.
func newCrew(t *testing.T, spoil ...func(net.Conn) net.Conn) *crew {
	var (
		m         = crew{make([]*Mesh, len(spoil)), make([]atomic.Value, len(spoil))}
		listeners = make([]net.Listener, len(spoil))
		addrs     []string
		err       error
	)
	for i := range listeners {
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addrs = append(addrs, listeners[i].Addr().String())
	}
	for i := range m.machines {
		m.machines[i], err = Start(Config{
			Self: i, Machines: addrs, Secret: [32]byte{1}, Listener: listeners[i], Log: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				if spoil[i] != nil && addr == addrs[2] {
					return spoil[i](conn), err
				}
				return conn, err
			},
			Receive: func(from int, message []byte) { m.last[i].Store(fmt.Sprintf("%s from %d", message, from)) },
		})
		require.NoError(t, err)
		t.Cleanup(m.machines[i].Close)
	}
	return &m
}

func (m *crew) arrives(t *testing.T, text string) {
	require.Eventually(t, func() bool {
		m.machines[0].Send(2, [][]byte{[]byte(text)})
		return m.last[2].Load() == text+" from 0"
	}, time.Minute, 10*time.Millisecond)
}

func TestAMessageGoesRoundALinkThatCarriesOnlyEchoes(t *testing.T) {
	t.Parallel()
	var cut atomic.Bool
	m := newCrew(t, func(conn net.Conn) net.Conn { return muffled{conn, &cut} }, nil, nil)
	require.Eventually(t, func() bool { return m.machines[0].Connected(2) }, time.Minute, 10*time.Millisecond)
	m.arrives(t, "before")
	cut.Store(true)
	// It is avoided for its lag at about the same time, and a message may go round for that alone.
	require.Eventually(t, func() bool { return !m.machines[0].Connected(2) }, time.Minute, 10*time.Millisecond)
	m.arrives(t, "during")
	require.False(t, m.machines[0].Connected(2))
	require.Nil(t, m.last[1].Load(), "the machine in between only passes it on")

	cut.Store(false)
	require.Eventually(t, func() bool { return m.machines[0].Connected(2) }, time.Minute, 10*time.Millisecond)
	m.arrives(t, "after")
}

// trickling carries 100 kB a second, which is enough to keep a link up.
type trickling struct{ net.Conn }

func (c trickling) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * 10 * time.Microsecond)
	return c.Conn.Write(b)
}

func TestAMessageGoesRoundALinkThatOnlyTrickles(t *testing.T) {
	t.Parallel()
	m := newCrew(t, func(conn net.Conn) net.Conn { return trickling{conn} }, nil, nil)
	require.Eventually(t, func() bool { return m.machines[0].Connected(2) }, time.Minute, 10*time.Millisecond)
	m.machines[0].Send(2, [][]byte{make([]byte, 20<<20)})
	m.arrives(t, "behind three minutes of others")
}

func TestOnlyALinkThatAMajorityNeedsCountsAsABacklog(t *testing.T) {
	m := new(Mesh)
	m.listed.Store(3)
	near, far := m.link(1), m.link(2)
	near.up, far.up, far.writing = true, true, time.Now().Add(-time.Hour)
	require.Zero(t, m.Backlog())
	near.queued.of[Ordinary].batches = []batch{{since: time.Now().Add(-time.Minute)}}
	require.InDelta(t, time.Minute, m.Backlog(), float64(10*time.Minute))
	require.GreaterOrEqual(t, m.Backlog(), time.Minute)

	near.onward, near.promptly = []int{2}, []int{2}
	require.Equal(t, lateWay, near.wayTo(2), "no detour goes through a queue of our own")
	near.up = false
	require.GreaterOrEqual(t, m.Backlog(), time.Hour)
}

func TestADetourWhoseSecondLinkTricklesIsLeftForASoundOne(t *testing.T) {
	t.Parallel()
	var cut atomic.Bool
	m := newCrew(t, func(conn net.Conn) net.Conn { return muffled{conn, &cut} }, func(conn net.Conn) net.Conn { return trickling{conn} }, nil, nil)
	cut.Store(true)
	require.Eventually(t, func() bool {
		through, ok := m.machines[0].Detour(2)
		return ok && through == 1
	}, time.Minute, 10*time.Millisecond)
	m.machines[1].Send(2, [][]byte{make([]byte, 20<<20)})
	m.arrives(t, "behind three minutes of others")
}

// narrow fails at its first large write, as on a path that drops large packets: in silence, or with a reset.
type narrow struct {
	net.Conn
	resets, stalled bool
	failures        *atomic.Int32
}

func (c *narrow) Write(b []byte) (int, error) {
	if !c.stalled && len(b) < 8000 {
		return c.Conn.Write(b)
	}
	if !c.stalled {
		c.stalled = true
		c.failures.Add(1)
	}
	if c.resets {
		return 0, syscall.ECONNRESET
	}
	return len(b), nil
}

func TestAPathThatDropsLargePacketsIsNoLink(t *testing.T) {
	for _, resets := range []bool{false, true} {
		t.Run(fmt.Sprint("resets ", resets), func(t *testing.T) {
			t.Parallel()
			var failures atomic.Int32
			m := newCrew(t, func(conn net.Conn) net.Conn { return &narrow{Conn: conn, resets: resets, failures: &failures} }, nil, nil)
			for deadline := time.Now().Add(time.Minute); failures.Load() < 2; time.Sleep(time.Millisecond) {
				require.False(t, m.machines[0].Connected(2))
				require.True(t, time.Now().Before(deadline), "the path is tried again")
			}
			m.arrives(t, strings.Repeat("large ", 2000))
		})
	}
}

func TestAStallIsReportedAfterItHasEnded(t *testing.T) {
	m := &Mesh{born: time.Now().Add(-Stall)}
	l := &link{mesh: m}
	m.links[1].Store(l)
	l.hear()
	require.True(t, m.Stalled(1))
}
