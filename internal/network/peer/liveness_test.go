package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestAProbeIsAnsweredOnceByAnyInput(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	standard := hub.visit(phoneKey)
	link := next[Up](hub).Link
	link.Probe()
	link.Probe()
	hear[*lnwire.Ping](standard)
	hub.quiet(moment)
	require.GreaterOrEqual(t, link.Silence(), moment)

	answered := time.Now()
	standard.say(&lnwire.Pong{})
	require.Empty(t, next[Received](hub).Messages)
	require.LessOrEqual(t, link.Silence(), time.Since(answered))

	// The peer's own pings count as life, but are no work for the shard.
	hub.quiet(moment)
	pinged := time.Now()
	standard.say(&lnwire.Ping{})
	hear[*lnwire.Pong](standard)
	hub.quiet(moment)
	require.LessOrEqual(t, link.Silence(), time.Since(pinged))
}

// thaw leaves a link as a suspension does that came just after a ping, and fires its timer.
func thaw(link Link) {
	s := link.(*session)
	s.mu.Lock()
	s.life.timer.Stop()
	s.life.pinged = time.Now().Add(-2 * time.Hour)
	s.life.due = s.life.pinged.Add(time.Second)
	s.mu.Unlock()
	s.check()
}

func TestAThawedNodeKeepsALinkThatStillWorks(t *testing.T) {
	t.Parallel()
	hub, phone := start(t, hubKey), start(t, phoneKey, limited(Limits{Doubt: patience}))
	near, far := connect(phone, hub, hub.addr)
	thaw(near)
	thaw(far)
	phone.quiet(moment)
	far.Send(&lnwire.Stfu{})
	phone.collect(1)
}

func TestAThawedPhoneSoonReplacesADeadLink(t *testing.T) {
	t.Parallel()
	phone, leader, _, e, near, _ := served(t)
	e.mute.Store(true)
	thaw(near)
	next[Down](phone)
	require.ErrorIs(t, near.(*session).reason, errStale)
	require.Equal(t, leader.addr, next[Up](phone).Link.(*session).conn.addr)
}

func TestAnOverloadedHubIsPingedLess(t *testing.T) {
	t.Parallel()
	hub, phone := start(t, hubKey), start(t, phoneKey, limited(Limits{Idle: time.Hour}))
	near, far := connect(phone, hub, hub.addr)
	phone.Expect(ln.Hash{1}, true)
	for _, overloaded := range []bool{true, false} {
		far.Send(&lnwire.Overload{Active: overloaded})
		phone.collect(1)
		s := near.(*session)
		s.mu.Lock()
		gap := s.idleLimit()
		s.mu.Unlock()
		require.Equal(t, overloaded, gap == time.Hour/4)
	}
}
