package peer

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// maxUnsentForGossip keeps a payment's messages from queueing behind much gossip.
const maxUnsentForGossip = 64 << 10

// Gossiper takes BOLT 7's gossip off the links, so that it never enters a shard. For one link its methods are
// called one at a time. None may block.
type Gossiper interface {
	// Routes reports whether a peer is a routing peer. Its gossip is bounded by the Gossiper, and does not count toward Limits.Rate.
	Routes(ln.NodeID) bool
	Joined(GossipLink)
	// Take must not keep data. It reports whether the message is a channel_update that the peer's shard should see.
	Take(link GossipLink, data []byte) (forShard bool)
	Left(GossipLink)
}

// GossipLink is a Link as a Gossiper sees it.
type GossipLink interface {
	Peer() ln.NodeID
	Init() *lnwire.Init
	// SendGossip queues encoded messages, unless the link has much unsent or has ended. It never blocks.
	SendGossip(messages [][]byte) (taken bool)
}

// noGossip is the Gossiper of a node that has no graph.
type noGossip struct{}

func (noGossip) Routes(ln.NodeID) bool { return false }
func (noGossip) Joined(GossipLink)     {}
func (noGossip) Left(GossipLink)       {}

func (noGossip) Take(_ GossipLink, data []byte) bool {
	t, _ := lnwire.TypeOf(data)
	return t == lnwire.TypeChannelUpdate
}

func (m *Manager) gossiper() Gossiper {
	if m.cfg.Gossiper == nil {
		return noGossip{}
	}
	return m.cfg.Gossiper
}

// takeGossip ignores what it cannot decode, since gossip may be someone else's words, passed on in good faith.
func (s *session) takeGossip(in *input, data []byte, work int) {
	gossiper := s.m.gossiper()
	if gossiper.Routes(s.peer) {
		in.exempt += work
	}
	forShard := gossiper.Take(s, data)
	if !forShard {
		return
	}
	if update, size, err := lnwire.DecodeSized(data); err == nil {
		in.add(update, size+messageOverhead)
	}
}

func (s *session) SendGossip(encoded [][]byte) bool {
	messages := make([]lnwire.Message, len(encoded))
	for i, data := range encoded {
		kind, _ := lnwire.TypeOf(data)
		messages[i] = &lnwire.Unknown{Kind: kind, Body: data[2:]}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.size < maxUnsentForGossip && s.send(messages...)
}
