package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestRedirectIsFollowedRememberedAndGivenUp(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t)
	phone := start(t, phoneKey)
	_, far := connect(phone, leader, front.addr)
	require.Equal(t, []string{front.addr, leader.addr}, phone.takeDials())

	far.Close()
	next[Down](phone)
	next[Up](phone)
	require.Equal(t, []string{leader.addr}, phone.takeDials())
	require.Empty(t, front.events)

	front.leader.Store(front)
	leader.Close()
	next[Up](front)
	require.Equal(t, []string{leader.addr, front.addr}, phone.takeDials())
}

func TestRedirectsAreBounded(t *testing.T) {
	t.Parallel()
	var chain []*machine
	for i := range maxRedirects + 2 {
		chain = append(chain, start(t, hubKey))
		if i > 0 {
			chain[i-1].leader.Store(chain[i])
		}
	}
	phone := start(t, phoneKey)
	k := &keeper{m: phone.Manager, peer: id(hubKey), addrs: []string{chain[0].addr}}
	_, err := k.connect(t.Context(), 0)
	require.ErrorContains(t, err, "redirected")
	require.Len(t, phone.takeDials(), maxRedirects+1)

	chain[1].leader.Store(chain[0])
	_, err = k.connect(t.Context(), 0)
	require.ErrorContains(t, err, "redirected")
	require.Len(t, phone.takeDials(), 2, "a circle is followed once")

	chain[0].leader.Store(&machine{addr: "no port"})
	_, err = k.connect(t.Context(), 0)
	require.ErrorContains(t, err, "host:port")
	require.Len(t, phone.takeDials(), 1)
}

func TestAMachineThatTurnedUsAwayIsTriedAgainOnceItLeads(t *testing.T) {
	t.Parallel()
	elected, other, phone := start(t, hubKey), start(t, hubKey), start(t, phoneKey)
	other.leader.Store(elected)
	dial, restarting := phone.cfg.Dial, true
	phone.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		if restarting {
			restarting = false
			return nil, syscall.ECONNREFUSED
		}
		time.Sleep(firstRetry) // as if the other machine waited for an election
		return dial(ctx, addr)
	}
	k := &keeper{m: phone.Manager, peer: id(hubKey), last: elected.addr, heirs: []string{other.addr}}
	s, err := k.connect(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, elected.addr, s.conn.addr)
}

func TestStandardPeerIsRelayed(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t)
	c := front.visit(phoneKey)
	link := next[Up](leader).Link
	require.Equal(t, id(phoneKey), link.Peer())
	require.Equal(t, standardInit(), link.Init())

	messages := numbered(50, 3000)
	c.say(messages...)
	require.Equal(t, messages, leader.collect(len(messages)))
	link.Send(messages...)
	for _, want := range messages {
		require.Equal(t, want, hear[*lnwire.UpdateFailHTLC](c))
	}
	c.say(&lnwire.Unknown{Kind: 1000})
	c.warned("even and unknown")
	next[Down](leader)
	require.Empty(t, front.events)
}

func TestRelayEndsWithAnyOfItsThreeParts(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t)
	front.visit(phoneKey).Close()
	next[Up](leader)
	next[Down](leader)

	c := front.visit(phoneKey)
	next[Up](leader)
	front.Close()
	c.hungUp()
	next[Down](leader)

	front, leader = cluster(t)
	c = front.visit(phoneKey)
	leader.Close()
	c.hungUp()
}

func TestRelayGivesUpOnASilentLeader(t *testing.T) {
	t.Parallel()
	front := start(t, hubKey, limited(Limits{Idle: moment, Pong: moment}))
	front.leader.Store(start(t, hubKey, freeze, limited(Limits{Idle: time.Hour})))
	front.visit(phoneKey).hungUp()
}

func TestOnlyOurOwnKeyMayRelayAndOnlyOnce(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t)
	claim := &lnwire.Relay{Peer: id(phoneKey)}
	c := leader.shake(otherKey)
	c.say(claim, standardInit())
	hear[*lnwire.Init](c)
	c.warned("expected init")

	for _, first := range []lnwire.Message{standardInit(), &lnwire.Relay{Peer: id(hubKey)}} {
		c = leader.shake(hubKey)
		c.say(first)
		c.warned("itself")
	}

	c = front.shake(hubKey)
	c.say(claim, standardInit())
	c.hungUp()
	require.Empty(t, front.takeDials())
	require.Empty(t, leader.events)
}

func TestVisitorWaitsBrieflyForALeader(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{LeaderWait: 50 * time.Millisecond}))
	hub.leader.Store(nil)
	c := hub.shake(phoneKey)
	c.say(standardInit())
	c.hungUp()

	hub = start(t, hubKey, limited(Limits{LeaderWait: patience}))
	hub.leader.Store(nil)
	c = hub.shake(phoneKey)
	c.say(standardInit())
	hub.quiet(moment)
	hub.leader.Store(hub)
	hear[*lnwire.Init](c)
	next[Up](hub)
}

func TestCrossingDialsSettleOnOneLink(t *testing.T) {
	t.Parallel()
	var trials sync.WaitGroup
	for range 20 {
		trials.Go(func() { t.Run("", crossDials) })
	}
	trials.Wait()
}

func crossDials(t *testing.T) {
	// Neither connects until both have decided to. A second dial hangs: the loser's may come before a busy
	// host has shown it the winner's link, and the two must settle without one.
	var decided sync.WaitGroup
	var again sync.Map
	decided.Add(2)
	together := func(c *Config) {
		var dialled atomic.Bool
		dial := c.Dial
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if dialled.Swap(true) {
				again.Store(c.Key, true)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			decided.Done()
			decided.Wait()
			return dial(ctx, addr)
		}
	}
	a, b := start(t, hubKey, together), start(t, phoneKey, together)
	a.Keep(id(phoneKey), []string{b.addr})
	b.Keep(id(hubKey), []string{a.addr})
	// The first key's id is the lower, so its dial wins.
	settle := func(m *machine, dialled bool) Link {
		link := next[Up](m).Link
		if link.(*session).dialled != dialled {
			next[Down](m)
			link = next[Up](m).Link
		}
		require.Equal(t, dialled, link.(*session).dialled)
		return link
	}
	near := settle(a, true)
	settle(b, false)
	a.quiet(moment)
	near.Send(&lnwire.Stfu{})
	b.collect(1)
	_, twice := again.Load(secret(hubKey))
	require.False(t, twice, "the winner dialled again")
}

func TestKeepRetriesUntilForgottenAndOnlyWhereItLeads(t *testing.T) {
	t.Parallel()
	tries := make(chan struct{}, 100)
	phone := start(t, phoneKey, func(c *Config) {
		c.Dial = func(context.Context, string) (net.Conn, error) {
			tries <- struct{}{}
			return nil, errors.New("unreachable")
		}
	})
	phone.leader.Store(&machine{addr: "127.0.0.1:1"})
	phone.Keep(id(hubKey), []string{"127.0.0.1:1"})
	phone.Keep(id(phoneKey), []string{phone.addr})
	phone.quiet(moment)
	require.Empty(t, tries)

	phone.leader.Store(phone)
	require.Eventually(t, func() bool { return len(tries) >= 2 }, patience, 10*time.Millisecond)
	phone.Forget(id(hubKey))
	require.Empty(t, phone.kept)
}

func TestRetryPauseIsQuickThenCapped(t *testing.T) {
	for range 1000 {
		require.InDelta(t, 175*time.Millisecond, retryPause(0), float64(75*time.Millisecond))
		require.InDelta(t, 2625*time.Millisecond, retryPause(1<<40), float64(1125*time.Millisecond))
	}
}
