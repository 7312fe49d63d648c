package peer

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
)

func TestSlowShardPausesReadingAndLosesNothing(t *testing.T) {
	t.Parallel()
	limits := Limits{UnreadInput: 10_000, Probe: 50 * time.Millisecond, Pong: time.Second}
	hub, phone := start(t, hubKey, limited(limits)), start(t, phoneKey, limited(limits))
	near, _ := connect(phone, hub, hub.addr)
	messages := numbered(2000, 1000)
	near.Send(messages...)

	// The phone's ping is stuck behind its messages for longer than it would wait for a pong.
	phone.quiet(limits.Pong + moment)
	var got []lnwire.Message
	held := make([]*Received, len(hub.events))
	for i := range held {
		held[i] = next[Received](hub)
		got = append(got, held[i].Messages...)
	}
	require.Less(t, len(got)*1000, limits.UnreadInput+noise.MaxMessage)
	for _, r := range held {
		r.Done()
	}
	require.Equal(t, messages, append(got, hub.collect(len(messages)-len(got))...))
}

func TestFastPeerIsSlowedDown(t *testing.T) {
	t.Parallel()
	const perSecond = 1000
	hub := start(t, hubKey, limited(Limits{Rate: perSecond}))
	began := time.Now()
	c := hub.visit(phoneKey)
	next[Up](hub)
	// One second's worth passes at once, and one more batch before the first wait.
	for range 25 {
		messages := numbered(perSecond/10, 1)
		c.say(messages...)
		require.Equal(t, messages, hub.collect(len(messages)))
	}
	require.Greater(t, time.Since(began), 1300*time.Millisecond)
}

func TestPeerThatDoesNotReadIsCut(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{UnreadOutput: 1 << 20}))
	hub.visit(phoneKey)
	link := next[Up](hub).Link.(*session)
	for range 2000 { // far more than the kernel buffers
		link.Send(numbered(1, 60_000)...)
	}
	next[Down](hub)
	require.ErrorIs(t, link.reason, errNotReading)
}

func TestUnreadPongsAreCutSooner(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Rate: 1 << 30, UnreadOutput: 1 << 30}))
	c := hub.visit(phoneKey)
	link := next[Up](hub).Link.(*session)
	c.say(slices.Repeat([]lnwire.Message{&lnwire.Ping{PongBytes: noPong - 1}}, 1000)...)
	next[Down](hub)
	require.ErrorIs(t, link.reason, errNotReading)
}

func TestOversizedMessageEndsTheLink(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	c := hub.visit(phoneKey)
	next[Up](hub).Link.Send(&lnwire.Draft{Tx: make([]byte, lnwire.MaxDraftTx+1)})
	c.hungUp()
	next[Down](hub)
}

func TestHandshakeTimesOut(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Handshake: time.Second}))
	mute, noInit := hub.socket(), hub.shake(phoneKey)
	hear[*lnwire.Init](noInit)
	hungUp(t, mute)
	noInit.hungUp()
}

func TestSilentConnectionsGiveWayToARealPeer(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Handshakes: 2, Handshake: time.Hour}))
	hub.handshakes.mu.Lock()
	hub.handshakes.grace = moment
	hub.handshakes.mu.Unlock()
	began := time.Now()
	mute := []net.Conn{hub.socket(), hub.socket()}
	hub.visit(phoneKey)
	next[Up](hub)
	require.GreaterOrEqual(t, time.Since(began), moment, "it had to wait for a place")
	hungUp(t, mute[0])
}

func TestCallersWaitInABoundedLineAndNotInTheKernel(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Handshakes: 1, Handshake: time.Hour}))
	for range 2 * linePerHandshake {
		hub.socket()
	}
	taken := func() int {
		hub.mu.Lock()
		defer hub.mu.Unlock()
		return hub.held()
	}
	// One has the place, one is next, and one waits to join the line.
	require.Eventually(t, func() bool { return taken() >= linePerHandshake+3 }, time.Minute, time.Millisecond)
	time.Sleep(moment)
	require.Equal(t, linePerHandshake+3, taken())
	open, _ := hub.Sockets()
	require.Zero(t, open, "callers in line do not make a machine count as full")
}

func TestSocketsAreBounded(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Sockets: 1}))
	c := hub.visit(phoneKey)
	hungUp(t, hub.socket())
	c.say(&lnwire.Ping{})
	hear[*lnwire.Pong](c)
}

func TestARelayCountsAgainstTheBoundOnSockets(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t, limited(Limits{Sockets: 3}))
	front.visit(phoneKey)
	next[Up](leader)
	c := front.shake(otherKey)
	c.say(standardInit())
	c.hungUp()
	require.Empty(t, leader.events)
}

func TestAStrangerWhoseMessageIsLargeOnceDecodedGoesWhenMuchIsWaiting(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	c := hub.visit(phoneKey)
	link := next[Up](hub).Link.(*session)
	link.m.unread.Add(int64(link.m.cfg.Limits.AllInput) + 2*mostExcess)
	c.say(&lnwire.AskHeight{})
	next[Received](hub).Done()
	c.say(&lnwire.TxSignatures{Witnesses: []wire.TxWitness{make(wire.TxWitness, 10_000)}})
	next[Down](hub)
	require.ErrorIs(t, link.reason, errTooMuchInput)
}
