package peer

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// walledOff keeps a phone from one address.
func walledOff(from string) func(*Config) {
	return func(c *Config) {
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == from {
				return nil, errors.New("no route to host")
			}
			return dialTCP(ctx, addr)
		}
	}
}

func TestAPhoneThatCannotReachItsLeaderIsRelayed(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t, limited(Limits{Stranded: time.Nanosecond}))
	phone := start(t, phoneKey, walledOff(leader.addr))
	near, far := connect(phone, leader, front.addr, leader.addr)
	messages := numbered(3, 10)
	near.Send(messages...)
	require.Equal(t, messages, leader.collect(3))
	far.Send(messages...)
	require.Equal(t, messages, phone.collect(3))
	require.False(t, leader.Bypassed(), "one phone says nothing of the machine")
}

func TestARelayEndsWithAnotherTryAtTheLeader(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t, limited(Limits{Stranded: time.Nanosecond, Rescue: 20 * time.Millisecond}))
	var open atomic.Bool
	phone := start(t, phoneKey, func(c *Config) {
		walledOff(leader.addr)(c)
		walled := c.Dial
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if open.Load() {
				return dialTCP(ctx, addr)
			}
			return walled(ctx, addr)
		}
	})
	phone.Keep(id(hubKey), []string{front.addr})
	for relays := 0; ; {
		up, isUp := (<-leader.events).(*Up)
		if !isUp {
			continue
		}
		up.Handled()
		if !up.Link.(*session).conn.relayed {
			break
		}
		relays++
		open.Store(relays >= 2) // It is taken back after the first.
	}
	require.Eventually(t, func() bool {
		front.mu.Lock()
		defer front.mu.Unlock()
		return len(front.sockets) == 0
	}, time.Minute, 10*time.Millisecond)
}

func TestAPeerThatComesBackFromItsRelayIsRelayedAtOnceAndForLonger(t *testing.T) {
	r, now := newRedirects(Limits{Stranded: 5 * time.Second, Rescue: time.Minute}), time.Now()
	require.Less(t, r.lease(r.rescuesOf(id(phoneKey))), 2*time.Minute)
	r.sendBack(id(phoneKey), "a", 1, now)
	require.True(t, r.stranded(id(phoneKey), "a", now))
	require.GreaterOrEqual(t, r.lease(r.rescuesOf(id(phoneKey))), leaseGrowth*time.Minute)
	require.Less(t, r.lease(1000), 24*time.Hour)
}

func TestAPhoneThatOnlyDoubtsItsLinkIsNotRelayed(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t, limited(Limits{Stranded: time.Nanosecond, Pong: time.Hour}))
	leader.visit(phoneKey)
	next[Up](leader)
	for range 2 * (strandedTries + 1) {
		c := front.shake(phoneKey)
		c.say(initFor(&Config{Chain: testChain}))
		require.Equal(t, leader.addr, hear[*lnwire.Redirect](c).Addr)
	}
	require.Len(t, front.takeDials(), 2, "after a refusal the count begins again")
	require.Empty(t, leader.events)
}

func TestOnlyAPeerThatKeepsComingBackIsStranded(t *testing.T) {
	r, now := newRedirects(Limits{Stranded: 5 * time.Second}), time.Now()
	after := func(d time.Duration, addr string) bool {
		now = now.Add(d)
		return r.stranded(id(phoneKey), addr, now)
	}
	for range 4 {
		require.False(t, after(time.Second, "a"), "too soon")
	}
	require.True(t, after(2*time.Second, "a"))
	require.False(t, after(time.Second, "b"), "another leader")
	for range 4 {
		require.False(t, after(2*redirectLife, "b"), "it got there each time")
	}
}

func TestAMachineThatIsReachedOnlyByRelaysIsBypassedUntilAPeerComes(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t, limited(Limits{Stranded: time.Nanosecond}))
	for i := range bypassedBy {
		require.False(t, leader.Bypassed())
		for range strandedTries + 1 {
			c := front.shake(10 + i)
			c.say(initFor(&Config{Chain: testChain}))
			_, err := c.receive()
			require.NoError(t, err)
		}
		next[Up](leader).Handled()
	}
	require.True(t, leader.Bypassed())
	require.NoError(t, front.Knock(t.Context(), leader.addr))
	require.True(t, leader.Bypassed())
	leader.visit(phoneKey)
	require.False(t, leader.Bypassed())
}
