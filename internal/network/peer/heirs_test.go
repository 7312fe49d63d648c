package peer

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/sys/bell"
)

// succession is a phone that was given only its leader's address, and has been told of the heir.
type succession struct {
	phone, leader, heir *machine
	near, far           Link
	ear                 ear
	heirs               atomic.Pointer[lnwire.Heirs]
}

func newSuccession(t *testing.T, limits Limits) *succession {
	s := new(succession)
	s.heir = start(t, hubKey)
	s.leader = start(t, hubKey, s.ear.tap, func(c *Config) {
		c.Heirs = func(ln.NodeID) *lnwire.Heirs { return s.heirs.Load() }
	})
	s.heir.leader.Store(s.leader)
	s.heirs.Store(&lnwire.Heirs{Addrs: []string{s.heir.addr}})
	s.phone = start(t, phoneKey, limited(limits))
	s.near, s.far = connect(s.phone, s.leader, s.leader.addr)
	s.far.Send(&lnwire.Stfu{})
	s.phone.collect(1)
	s.phone.takeDials()
	return s
}

var neverInDoubt = Limits{Idle: time.Hour, Pong: time.Hour, Probe: time.Hour, Doubt: time.Hour}

func TestALostLinkIsFollowedByADialOfTheHeir(t *testing.T) {
	t.Parallel()
	s := newSuccession(t, neverInDoubt)
	s.heir.leader.Store(s.heir)
	s.leader.Close()
	next[Up](s.heir)
}

func TestAMachineThatIsCutOffHasItsPeersAskTheHeir(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		s := newSuccession(t, neverInDoubt)
		if replaced {
			s.heir.leader.Store(s.heir)
		}
		s.heirs.Store(&lnwire.Heirs{CutOff: true, Addrs: []string{s.heir.addr}})
		s.leader.Readvertise()
		require.Equal(t, []string{s.heir.addr}, s.phone.awaitDials(1))
		if replaced {
			next[Up](s.heir)
		} else {
			s.phone.quiet(moment)
		}
	}
}

func TestOnlyASignatureIsAskedAfterEarlyAndOnlyOnce(t *testing.T) {
	t.Parallel()
	limits := neverInDoubt
	limits.Idle *= 2 // An idle link then waits half an hour even with the most jitter.
	s := newSuccession(t, limits)
	link := s.near.(*session)
	dueIn := func() time.Duration {
		link.mu.Lock()
		defer link.mu.Unlock()
		return time.Until(link.pingDue())
	}
	const early = 20 * time.Minute
	s.near.Send(&lnwire.Stfu{})
	require.Greater(t, dueIn(), early)
	s.near.Send(&lnwire.CommitmentSigned{})
	s.far.Send(&lnwire.Stfu{})
	s.phone.collect(1)
	require.Less(t, dueIn(), early, "nothing but the revocation answers it")

	link.mu.Lock()
	link.life.wary.revocationDue = time.Now()
	link.checkBy(time.Now())
	link.mu.Unlock()
	require.Eventually(t, func() bool { return s.ear.pings.Load() == 1 && dueIn() > early }, patience, 5*time.Millisecond)
	s.phone.quiet(moment)
	require.EqualValues(t, 1, s.ear.pings.Load())
}

func TestTheDoorIsWokenByANewLeader(t *testing.T) {
	t.Parallel()
	moved := make(chan struct{})
	var asked atomic.Int32
	hub := start(t, hubKey, func(c *Config) {
		c.Moved = func(ln.NodeID) <-chan struct{} { return moved }
		c.Locate = func(ln.NodeID) (bool, string) { return asked.Add(1) > 1000, "" }
	})
	close(moved)
	_, err := hub.awaitLeader(t.Context(), id(phoneKey), patience)
	require.NoError(t, err, "a thousand polls would have taken minutes")
}

func TestBadHeirsEndTheLink(t *testing.T) {
	t.Parallel()
	s := newSuccession(t, neverInDoubt)
	s.far.Send(&lnwire.Heirs{Addrs: []string{"no port"}})
	require.Same(t, s.near, next[Down](s.phone).Link)
}

func TestARestartingHubIsTriedOftenAndWhereItServed(t *testing.T) {
	t.Parallel()
	phone := start(t, phoneKey, limited(Limits{LeaderWait: time.Hour}), func(c *Config) {
		c.Dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	})
	k := &keeper{m: phone.Manager, peer: id(hubKey), last: "a.invalid:1", heirs: []string{"b.invalid:1", "c.invalid:1"}}
	_, err := k.connect(t.Context(), 1)
	require.Error(t, err)
	require.Equal(t, []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}, k.known())
	require.Less(t, k.pause(restartFailures-1), lastRetry/2)
	require.GreaterOrEqual(t, k.pause(restartFailures), lastRetry/2)
}

func TestOnlyAnIdlePeerStandsBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := NewManager(Config{Key: secret(phoneKey)})
		k := &keeper{m: m, peer: id(hubKey), needed: bell.New()}
		m.kept[k.peer] = k
		s := &session{m: m, dialled: true, life: liveness{heard: time.Now(), wary: newWariness(0, 0)}}
		wait := func() time.Duration {
			began := time.Now()
			k.standBack(t.Context(), s)
			return time.Since(began)
		}
		time.AfterFunc(time.Millisecond, func() { m.Expect(ln.Hash{1}, true) })
		require.Equal(t, time.Millisecond, wait(), "until a payment is expected")
		m.Expect(ln.Hash{1}, false)
		m.Expect(ln.Hash{2}, true)
		require.Zero(t, wait())
		m.Expect(ln.Hash{2}, false)
		require.GreaterOrEqual(t, wait(), leastStandBack)
		s.life.wary.lastSigned = time.Now()
		require.Zero(t, wait(), "in use")
		time.Sleep(time.Minute)
		require.Zero(t, wait(), "just woken")
	})
}
