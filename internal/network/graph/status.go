package graph

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

type counters struct{ accepted, ignored, invalid, dropped, evicted, failedLookups atomic.Uint64 }

type searchCounters struct{ found, notFound, refused, nanoseconds atomic.Uint64 }

// Size measures a graph.
type Size struct {
	Channels, Nodes int
	// MessageBytes is the size of its signed messages.
	MessageBytes int
}

// Status describes one machine's graph. The counts are since the machine started.
type Status struct {
	Size
	// Synced says that the machine has had a routing peer's whole graph.
	Synced bool
	// Waiting counts the messages that have yet to be verified or checked on chain.
	Waiting int
	// Muted lists the routing peers whose gossip is ignored for now.
	Muted []ln.NodeID

	// Ignored messages were old or of no use, Invalid ones had a false signature or funding, and Dropped ones were past a bound.
	Accepted, Ignored, Invalid, Dropped uint64
	Evicted, FailedLookups              uint64

	// Refused searches found the machine busy, or without a graph.
	RoutesFound, RoutesNotFound, SearchesRefused uint64
	SearchTime                                   time.Duration
}

// Status takes constant time for each routing peer.
func (g *Graph) Status() Status {
	c, searches := &g.counts, &g.router.counts
	s := Status{
		Synced: g.synced.Load(), Size: g.store.Size(),
		Accepted: c.accepted.Load(), Ignored: c.ignored.Load(), Invalid: c.invalid.Load(), Dropped: c.dropped.Load(),
		Evicted: c.evicted.Load(), FailedLookups: c.failedLookups.Load(),
		RoutesFound: searches.found.Load(), RoutesNotFound: searches.notFound.Load(), SearchesRefused: searches.refused.Load(),
		SearchTime: time.Duration(searches.nanoseconds.Load()),
	}
	for _, id := range g.cfg.RoutingPeers {
		s.Waiting += g.inboxes[id].backlog()
		if g.inboxes[id].muted() {
			s.Muted = append(s.Muted, id)
		}
	}
	return s
}

// Size measures the store.
func (s *store) Size() Size {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return Size{Channels: len(s.channels), Nodes: len(s.nodes), MessageBytes: s.sequence.bytes}
}

// Channel describes a public channel. In each pair the first belongs to the lesser node id.
type Channel struct {
	ID       ln.ShortID
	Nodes    [2]ln.NodeID
	Funding  wire.OutPoint
	Capacity ln.Sat
	// Updates has nil for an end with none that is fresh.
	Updates [2]*lnwire.ChannelUpdate
	// SpentAt is the height at which its funding was spent, or zero.
	SpentAt int32
}

// Channels lists up to limit channels from an id on, in order. With a node, it lists only that node's.
func (g *Graph) Channels(from ln.ShortID, of *ln.NodeID, limit int) (list []Channel) {
	s := g.store
	s.mu.RLock()
	defer s.mu.RUnlock()
	first, _ := slices.BinarySearch(s.ids, from)
	for _, id := range s.ids[first:] {
		if len(list) == limit {
			break
		}
		c := s.channels[id]
		if ends := [2]ln.NodeID{c.ends[0].id, c.ends[1].id}; of == nil || slices.Contains(ends[:], *of) {
			updates := [2]*lnwire.ChannelUpdate{decodeStored[*lnwire.ChannelUpdate](&c.updates[0]), decodeStored[*lnwire.ChannelUpdate](&c.updates[1])}
			list = append(list, Channel{ID: id, Nodes: ends, Funding: c.funding, Capacity: c.capacity, Updates: updates, SpentAt: c.spentAt})
		}
	}
	return list
}

// Node describes a node of the graph.
type Node struct {
	Channels int
	// Announcement may be nil.
	Announcement *lnwire.NodeAnnouncement
}

// Node looks a node up.
func (g *Graph) Node(id ln.NodeID) (_ Node, known bool) {
	g.store.mu.RLock()
	defer g.store.mu.RUnlock()
	n := g.store.nodes[id]
	if n == nil {
		return Node{}, false
	}
	return Node{Channels: n.channels, Announcement: decodeStored[*lnwire.NodeAnnouncement](&n.announcement)}, true
}

// decodeStored returns nil if the message has no data. Any that it has was decoded before it was stored.
func decodeStored[M lnwire.Message](m *message) M {
	decoded, _ := lnwire.Decode(m.data)
	typed, _ := decoded.(M)
	return typed
}
