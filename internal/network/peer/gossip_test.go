package peer

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// gossipCounter takes every peer for a routing peer, and keeps all gossip from the shard.
type gossipCounter struct {
	noGossip
	taken atomic.Int32
}

func (*gossipCounter) Routes(ln.NodeID) bool { return true }

func (g *gossipCounter) Take(GossipLink, []byte) bool {
	g.taken.Add(1)
	return false
}

func TestARoutingPeersGossipNeverPausesItsLink(t *testing.T) {
	gossiper := new(gossipCounter)
	hub := start(t, hubKey, limited(Limits{Rate: 10}), func(c *Config) { c.Gossiper = gossiper })
	c := hub.visit(otherKey)
	next[Up](hub)
	c.say(slices.Repeat([]lnwire.Message{&lnwire.ChannelUpdate{}}, 1000)...) // At that rate they would take 100 s.
	c.say(&lnwire.AnnouncementSignatures{})
	require.Equal(t, []lnwire.Message{&lnwire.AnnouncementSignatures{}}, hub.collect(1))
	require.EqualValues(t, 1000, gossiper.taken.Load())
}

func TestGossipIsRefusedLongBeforeALinkWouldBeCut(t *testing.T) {
	hub := start(t, hubKey)
	hub.visit(otherKey) // and reads no more
	s := next[Up](hub).Link.(*session)
	batch := slices.Repeat([][]byte{lnwire.Encode(nil, &lnwire.ChannelUpdate{})}, 100)
	for taken := true; taken; {
		taken = s.SendGossip(batch)
	}
	require.False(t, s.ending())
}
