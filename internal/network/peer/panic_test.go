package peer

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

type brokenGossiper struct{ noGossip }

func (brokenGossiper) Take(GossipLink, []byte) bool { panic("a bug") }

func TestAPanicOverInputEndsOnlyThatLink(t *testing.T) {
	var panics atomic.Int32
	hub := start(t, hubKey, func(c *Config) { c.Gossiper, c.Panicked = brokenGossiper{}, func() { panics.Add(1) } })
	bystander := hub.visit(phoneKey)
	next[Up](hub)
	culprit := hub.visit(otherKey)
	link := next[Up](hub).Link
	culprit.say(&lnwire.ChannelUpdate{})
	require.Equal(t, link, next[Down](hub).Link)
	require.EqualValues(t, 1, panics.Load())

	bystander.say(&lnwire.Stfu{})
	require.Equal(t, []lnwire.Message{&lnwire.Stfu{}}, hub.collect(1))
}

func TestInputThatAShardNeverFinishesIsWrittenOff(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey, limited(Limits{Idle: time.Second}))
	c := hub.visit(otherKey)
	link := next[Up](hub).Link
	c.say(&lnwire.Stfu{})
	held := next[Received](hub)
	require.Positive(t, hub.unread.Load())
	link.Close()
	c.socket.Close()
	require.Eventually(t, func() bool { return hub.unread.Load() == 0 }, patience, time.Millisecond)
	held.Done()
	require.Zero(t, hub.unread.Load())
}
