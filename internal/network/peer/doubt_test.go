package peer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/sys/bell"
)

// quickToDoubt leaves doubt as the only way off a silent machine.
var quickToDoubt = limited(Limits{Idle: time.Hour, Pong: time.Hour, Doubt: 20 * time.Millisecond})

// counting is a tap that counts the pings that it reads, and withholds its pongs while mute.
type counting struct {
	Stream
	*ear
}

type ear struct {
	pings atomic.Int32
	mute  atomic.Bool
}

func (e *ear) tap(c *Config) {
	c.Tap = func(_ ln.NodeID, s Stream) Stream { return counting{s, e} }
}

func (c counting) Read() ([]byte, error) {
	for {
		data, err := c.Stream.Read()
		if kind, _ := lnwire.TypeOf(data); kind != lnwire.TypePing {
			return data, err
		}
		if c.pings.Add(1); !c.mute.Load() {
			return data, err
		}
	}
}

// served connects a phone to the leader of two machines, which has spoken to it.
func served(t *testing.T) (phone, leader, other *machine, e *ear, near, far Link) {
	e = new(ear)
	other, leader = cluster(t, e.tap)
	phone = start(t, phoneKey, quickToDoubt)
	near, far = connect(phone, leader, leader.addr)
	phone.Keep(id(hubKey), []string{leader.addr, other.addr})
	far.Send(&lnwire.Stfu{})
	phone.collect(1)
	phone.takeDials()
	return phone, leader, other, e, near, far
}

func (m *machine) awaitDials(n int) (dials []string) {
	require.Eventually(m.t, func() bool {
		dials = append(dials, m.takeDials()...)
		return len(dials) >= n
	}, patience, 5*time.Millisecond)
	return dials
}

func TestASilentMachineIsLeftOnlyOnceAnotherServesUs(t *testing.T) {
	t.Parallel()
	phone, _, other, e, near, _ := served(t)
	e.mute.Store(true)
	near.Send(&lnwire.Stfu{})
	require.Equal(t, []string{other.addr, other.addr}, phone.awaitDials(2)[:2])
	require.Empty(t, phone.events, "the other machine still names the silent one")

	other.leader.Store(other)
	require.Same(t, near, next[Down](phone).Link)
	next[Up](phone)
	next[Up](other)
}

func TestASlowMachineKeepsItsLinkAndIsGivenLonger(t *testing.T) {
	t.Parallel()
	phone, leader, _, e, near, far := served(t)
	e.mute.Store(true)
	near.Send(&lnwire.Stfu{})
	leader.collect(1)
	phone.awaitDials(1)
	phone.quiet(moment)
	far.Send(&lnwire.Stfu{})
	phone.collect(1)

	s := near.(*session)
	s.mu.Lock()
	defer s.mu.Unlock()
	require.NoError(t, s.reason)
	require.Nil(t, s.life.wary.dispel)
	require.Greater(t, s.patience(), 2*moment)
}

func TestAWaitAtTheDoorMakesALinkPatientOnlyForAWhile(t *testing.T) {
	w := newWariness(5*time.Second, time.Second)
	require.Equal(t, 5*time.Second, w.recentLag())
	w.lagAt = w.lagAt.Add(-lagMemory)
	require.Equal(t, time.Second, w.recentLag())
}

func TestALinkThatWaitsForAdmissionIsNotDoubted(t *testing.T) {
	t.Parallel()
	other, leader := cluster(t, freeze)
	phone := start(t, phoneKey, quickToDoubt)
	near, _ := connect(phone, leader, leader.addr)
	phone.Keep(id(hubKey), []string{leader.addr, other.addr})
	near.Send(&lnwire.Stfu{})
	phone.quiet(moment)
	require.Equal(t, []string{leader.addr}, phone.takeDials())
}

func TestAnIdleLinkIsWatchedOnlyWhileAPaymentIsExpected(t *testing.T) {
	t.Parallel()
	phone, _, other, e, _, _ := served(t)
	phone.Expect(ln.Hash{1}, true)
	phone.Expect(ln.Hash{2}, true)
	phone.Expect(ln.Hash{1}, false)
	require.Eventually(t, func() bool { return e.pings.Load() >= 3 }, patience, 5*time.Millisecond)

	phone.Expect(ln.Hash{2}, false)
	before := e.pings.Load()
	phone.quiet(moment)
	require.LessOrEqual(t, e.pings.Load(), before+1, "one may have been on its way")

	e.mute.Store(true)
	other.leader.Store(other)
	phone.Expect(ln.Hash{3}, true)
	next[Up](other)
}

func TestStaleExpectationsAreForgotten(t *testing.T) {
	e := expectations{until: map[ln.Hash]time.Time{{1}: time.Now(), {2}: time.Now()}}
	require.False(t, e.any())
	require.Empty(t, e.until)
}

func TestADeposedMachineSendsItsPeersAway(t *testing.T) {
	t.Parallel()
	other, cutOff := cluster(t)
	phone := start(t, phoneKey)
	_, far := connect(phone, cutOff, cutOff.addr)
	phone.Keep(id(hubKey), []string{cutOff.addr, other.addr})
	standard := cutOff.visit(otherKey)
	link := next[Up](cutOff).Link

	cutOff.leader.Store(nil)
	other.leader.Store(other)
	far.Close()
	next[Up](other)
	require.Equal(t, []string{cutOff.addr, other.addr}, phone.takeDials())

	link.Close()
	standard.hungUp()
}

func TestAHandOverSendsPeersStraightToTheNewLeader(t *testing.T) {
	t.Parallel()
	heir, old := cluster(t)
	phone := start(t, phoneKey)
	_, far := connect(phone, old, old.addr)
	heir.leader.Store(heir)
	old.leader.Store(heir)
	far.Close()
	next[Up](heir)
	require.Equal(t, []string{old.addr, heir.addr}, phone.takeDials())
}

func TestAFirstDialThatHangsDoesNotHoldUpTheNext(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	const gone = "gone.invalid:9735"
	phone := start(t, phoneKey, quickToDoubt, func(c *Config) {
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != gone {
				return dialTCP(ctx, addr)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
	})
	k := &keeper{m: phone.Manager, peer: id(hubKey), addrs: []string{hub.addr}}
	s, err := k.pass(t.Context(), dialPlan{addrs: []string{gone}, timeout: time.Hour, wary: true})
	require.NoError(t, err)
	require.Equal(t, hub.addr, s.conn.addr)
	next[Up](hub)
}

func TestOnlyARoundThatSomeoneWaitsForIsFollowedByAPing(t *testing.T) {
	t.Parallel()
	phone, _, _, e, near, _ := served(t)
	near.Send(&lnwire.RevokeAndAck{})
	phone.quiet(moment)
	require.Zero(t, e.pings.Load())

	s := near.(*session)
	s.mu.Lock()
	s.life.wary.updated = time.Now().Add(time.Hour) // however slow this host is, that was just now
	s.mu.Unlock()
	near.Send(&lnwire.RevokeAndAck{})
	require.Eventually(t, func() bool { return e.pings.Load() > 0 }, patience, 5*time.Millisecond)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteUpdates([]lnwire.Message{&lnwire.UpdateFailHTLC{}, &lnwire.CommitmentSigned{}})
	require.Equal(t, s.life.sent, s.life.wary.updated)
}

// dialSlowMachine has a phone that knows of an heir dial a machine that does not answer until connect is closed.
func dialSlowMachine(t *testing.T, slow, heir *machine, connect <-chan struct{}) (phone *machine, k *keeper, linked <-chan *session) {
	phone = start(t, phoneKey, limited(Limits{Handshake: time.Hour, Doubt: time.Millisecond, Probe: time.Hour}), func(c *Config) {
		dial := c.Dial
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == slow.addr && !sleep(time.Hour, ctx.Done(), connect) {
				return nil, ctx.Err()
			}
			return dial(ctx, addr)
		}
	})
	k = &keeper{m: phone.Manager, peer: id(hubKey), heirs: []string{heir.addr}, needed: bell.New()}
	result := make(chan *session, 1)
	go func() {
		s, _ := k.pass(t.Context(), dialPlan{addrs: []string{slow.addr}, timeout: 5 * time.Millisecond, wary: true})
		result <- s
	}()
	return phone, k, result
}

func TestAnIdlePhoneWaitsAtACrowdedMachineAndDialsNoOther(t *testing.T) {
	t.Parallel()
	other, leader := cluster(t)
	connect := make(chan struct{})
	phone, _, linked := dialSlowMachine(t, leader, other, connect)
	phone.quiet(moment)
	close(connect)
	require.NotNil(t, <-linked)
	require.Equal(t, []string{leader.addr}, phone.takeDials())
}

func TestAPaymentEndsTheWaitAtASilentMachine(t *testing.T) {
	t.Parallel()
	frozen, heir := cluster(t)
	phone, k, linked := dialSlowMachine(t, frozen, heir, nil)
	phone.quiet(moment)
	phone.Expect(ln.Hash{1}, true)
	k.needed.Ring()
	s := <-linked
	require.NotNil(t, s)
	require.Equal(t, heir.addr, s.conn.addr)
}

func TestASignatureOnAQuietLinkStandsInForThePing(t *testing.T) {
	now := time.Now()
	s := &session{m: NewManager(Config{Key: secret(phoneKey)}), dialled: true}
	s.m.Expect(ln.Hash{1}, true)
	s.life = liveness{wary: newWariness(0, 0), heard: now.Add(-5 * time.Second), sent: now}
	require.True(t, s.pingDue().Before(now))
	s.life.wary.revocationDue = now.Add(200 * time.Millisecond)
	require.Equal(t, s.life.wary.revocationDue, s.pingDue())
}
