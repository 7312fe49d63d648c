package peer

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestADoorIsJammedOnlyIfItRefusesCallersAndGainsNoLinks(t *testing.T) {
	const most, step = 17_848, 100 * time.Millisecond
	for name, c := range map[string]struct {
		open, growth int
		every        time.Duration
		jammed       bool
	}{
		"callers take the places that links leave": {open: 16_000, every: step, jammed: true},
		"a crowd is coming in":                     {open: 13_500, growth: 40, every: step},
		"the callers are not its own":              {open: 2000, every: step},
		"it refuses one now and then":              {open: 16_000, every: 2 * jamGap},
	} {
		var j jam
		now, open := time.Unix(1e9, 0), c.open
		for passed := time.Duration(0); passed < 2*jamAfter; passed += c.every {
			now, open = now.Add(c.every), open+c.growth
			j.refuse(now, open, most)
			require.Equal(t, c.jammed && passed >= jamAfter, j.holds(now, open, most), "%s, after %v", name, passed)
		}
		require.False(t, j.holds(now.Add(2*jamGap), open, most), name)
	}
}

func TestAMachineWhoseLastPlacesAreHeldByCallersCountsAsFull(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Sockets: 4, Handshake: time.Hour}))
	for key := range 3 {
		settle(hub, hub, 10+key, true)
	}
	hub.shake(otherKey) // It sends no init.
	hungUp(t, hub.socket())
	open, most := hub.Sockets()
	require.Equal(t, 3, open)

	hub.mu.Lock()
	require.Equal(t, 3, hub.jam.open, "the refusal was noted")
	hub.jam.last = time.Now().Add(time.Hour) // as if they went on
	hub.mu.Unlock()
	open, _ = hub.Sockets()
	require.Equal(t, most, open)
}

func TestAPeerThatItsLeaderRefusesAsksOneOtherMachine(t *testing.T) {
	t.Parallel()
	first, leader := cluster(t)
	second := start(t, hubKey)
	second.leader.Store(leader)
	phone := start(t, phoneKey, limited(Limits{LeaderWait: time.Hour}), func(c *Config) {
		dial := c.Dial
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == leader.addr {
				return nil, syscall.ECONNRESET
			}
			return dial(ctx, addr)
		}
	})
	k := &keeper{m: phone.Manager, peer: id(hubKey), last: leader.addr, heirs: []string{first.addr, second.addr}}
	for failures := range 2 * thoroughEvery {
		_, err := k.connect(t.Context(), failures+1)
		require.Error(t, err)
		want := []string{first.addr}
		if (failures+1)%thoroughEvery == 0 {
			want = append(want, second.addr)
		}
		require.Equal(t, want, phone.takeDials())
		first.redirects.forget(id(phoneKey)) // A slow host would have it relayed.
		second.redirects.forget(id(phoneKey))
	}
}

func TestNobodyIsRelayedToAFullMachine(t *testing.T) {
	t.Parallel()
	others := new(siblings)
	others.full.Store(true)
	front, leader := cluster(t, limited(Limits{Stranded: time.Nanosecond}), others.attach)
	call := func() client {
		c := front.shake(phoneKey)
		c.say(initFor(&Config{Chain: testChain}))
		return c
	}
	for range 2 * strandedTries {
		require.Equal(t, leader.addr, hear[*lnwire.Redirect](call()).Addr)
	}
	others.full.Store(false)
	for range strandedTries {
		hear[*lnwire.Redirect](call())
	}
	hear[*lnwire.Init](call())
}
