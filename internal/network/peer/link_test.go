package peer

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestLinkCarriesMessagesInOrderAndClosesAfterThem(t *testing.T) {
	t.Parallel()
	hub, phone := start(t, hubKey), start(t, phoneKey)
	near, far := connect(phone, hub, hub.addr)
	require.Equal(t, id(phoneKey), far.Peer())
	require.True(t, near.Init().Coordinator)
	require.False(t, far.Init().Coordinator)

	messages := numbered(3000, 1000)
	for _, m := range messages {
		near.Send(m)
	}
	require.Equal(t, messages, hub.collect(len(messages)))

	phone.mu.Lock()
	phone.kept[id(hubKey)].forget()
	phone.mu.Unlock()
	far.Send(messages[:100]...)
	far.Close()
	far.Send(messages[100])
	require.Equal(t, messages[:100], phone.collect(100))
	require.Same(t, near, next[Down](phone).Link)
	require.Same(t, far, next[Down](hub).Link)
	phone.quiet(moment)
}

// A dial may finish just as the user disconnects, and the shard has then closed only the link before it.
func TestForgettingAPeerEndsALinkThatItsShardHasYetToSee(t *testing.T) {
	t.Parallel()
	hub, phone := start(t, hubKey), start(t, phoneKey)
	near, _ := connect(phone, hub, hub.addr)
	phone.Forget(id(hubKey))
	require.Same(t, near, next[Down](phone).Link)
}

func TestBadInitIsRefused(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	unknown := lnwire.Features(nil).Require(100)
	for about, first := range map[string]lnwire.Message{
		"networks":         &lnwire.Init{Networks: &[]chainhash.Hash{{9}}},
		"feature 100":      &lnwire.Init{Features: unknown},
		"required feature": &lnwire.Init{GlobalFeatures: unknown},
		"expected init":    &lnwire.Ping{},
		"init: too short":  &lnwire.Unknown{Kind: lnwire.TypeInit},
	} {
		c := hub.shake(phoneKey)
		hear[*lnwire.Init](c)
		c.say(first)
		c.warned(about)
	}
	require.Empty(t, hub.events)
}

func TestMalformedMessageCostsOnlyItsSender(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	bystander := hub.visit(otherKey)
	next[Up](hub)
	good := numbered(2, 1)
	for about, bad := range map[string]lnwire.Message{
		"revoke_and_ack: too short": &lnwire.Unknown{Kind: lnwire.TypeRevokeAndAck},
		"even and unknown":          &lnwire.Unknown{Kind: 1000},
		"sent twice":                standardInit(),
	} {
		c := hub.visit(phoneKey)
		link := next[Up](hub).Link
		c.say(good[0], bad, good[1])
		c.warned(about)
		require.Equal(t, good[:1], hub.collect(1))
		require.Same(t, link, next[Down](hub).Link)
	}
	bystander.say(good...)
	require.Equal(t, good, hub.collect(2))
}

func TestPingsAndGossipStayOutOfTheShard(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	c := hub.visit(phoneKey)
	next[Up](hub)
	c.say(&lnwire.Unknown{Kind: 999}, &lnwire.Unknown{Kind: 256}, &lnwire.Unknown{Kind: lnwire.TypeChannelUpdate},
		&lnwire.Relay{Peer: id(otherKey)}, &lnwire.Pong{}, &lnwire.Ping{PongBytes: noPong}, &lnwire.Ping{PongBytes: noPong - 1},
		&lnwire.Stfu{})
	require.Len(t, hear[*lnwire.Pong](c).Ignored, noPong-1)
	require.Equal(t, []lnwire.Message{&lnwire.Stfu{}}, hub.collect(1))
}

func TestDroppedEventClosesTheLink(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	c := hub.visit(phoneKey)
	next[Up](hub).Dropped()
	c.hungUp()
	next[Down](hub)

	c = hub.visit(phoneKey)
	next[Up](hub)
	c.say(&lnwire.Stfu{})
	next[Received](hub).Dropped()
	c.hungUp()
}

func TestNewLinkReplacesTheOld(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	first := hub.visit(phoneKey)
	old := next[Up](hub).Link
	hub.visit(phoneKey)
	require.Same(t, old, next[Down](hub).Link)
	require.NotSame(t, old, next[Up](hub).Link)
	first.hungUp()
}

func TestSilentPeerIsDroppedAndLiveOneIsNot(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Idle: 30 * time.Millisecond, Pong: time.Second}))
	c := hub.visit(phoneKey)
	link := next[Up](hub).Link
	for range 3 {
		hear[*lnwire.Ping](c)
		c.say(&lnwire.Pong{})
	}
	hear[*lnwire.Ping](c)
	c.hungUp()
	next[Down](hub)
	require.ErrorIs(t, link.(*session).reason, errSilent)
}

// deaf is a tap that stands for a frozen machine.
type deaf struct{ Stream }

func (d deaf) Read() ([]byte, error) {
	for {
		if _, err := d.Stream.Read(); err != nil {
			return nil, err
		}
	}
}

func freeze(c *Config) { c.Tap = func(_ ln.NodeID, s Stream) Stream { return deaf{s} } }

func TestUnansweredMessageProbesTheLinkAndMovesOn(t *testing.T) {
	t.Parallel()
	frozen, spare := start(t, hubKey, freeze), start(t, hubKey)
	phone := start(t, phoneKey, limited(Limits{Idle: time.Hour, Probe: 20 * time.Millisecond, Pong: 50 * time.Millisecond}))
	near, _ := connect(phone, frozen, frozen.addr)
	phone.Keep(id(hubKey), []string{frozen.addr, spare.addr})
	near.Send(&lnwire.Stfu{})
	next[Down](phone)
	next[Up](spare)
	require.Equal(t, []string{frozen.addr, spare.addr}, phone.takeDials())
}

func TestLinkEndsWhenItsShardLeadsElsewhere(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t, limited(Limits{Idle: 20 * time.Millisecond}))
	phone := start(t, phoneKey)
	_, far := connect(phone, leader, leader.addr)
	front.leader.Store(front)
	leader.leader.Store(front)
	require.Same(t, far, next[Down](leader).Link)
	next[Up](front)
}

func FuzzTake(f *testing.F) {
	f.Add(lnwire.Encode(nil, &lnwire.Ping{PongBytes: 9}))
	f.Add(lnwire.Encode(nil, &lnwire.Stfu{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := &session{reason: errClosedHere}
		in := input{delivery: s.newDelivery()}
		err := s.take(&in, data)
		require.Positive(t, in.work, "every message counts against the rate")
		if len(in.Messages) > 0 {
			require.NoError(t, err)
			require.Equal(t, data, lnwire.Encode(nil, in.Messages[0]))
		}
	})
}

func TestALinkKeepsLittleOfALongInit(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	long := &lnwire.Init{Features: lnwire.Features(nil).Offer(lnwire.LNDLeases, 60_000), RemoteAddr: new(make([]byte, 10_000))}
	for i := range uint64(10_000) {
		long.Extra = append(long.Extra, lnwire.Record{Type: 1001 + 2*i})
	}
	c := hub.shake(phoneKey)
	hear[*lnwire.Init](c)
	c.say(long)
	kept := next[Up](hub).Link.Init()
	require.True(t, kept.Has(lnwire.LNDLeases))
	require.Less(t, len(lnwire.Encode(nil, kept)), 300)
}
