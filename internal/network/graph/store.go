package graph

import (
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/network/route"
)

const (
	// staleAfter is the age at which an update is forgotten.
	staleAfter = 14 * 24 * time.Hour
	// One direction or node may change changeBurst times at once, and then once in changeSeconds. Faster changes
	// are used here at once, but only the newest is passed on, when its turn comes.
	changeBurst   = 10
	changeSeconds = 60
)

// routable has the features that a node may require and still be routed through: ours, and those of BOLT 9 that concern only its own peers.
var routable = lnwire.Offered().Offer(4, lnwire.GossipQueries, lnwire.GossipQueriesEx, 20, 24, 28, 36, 38, 40, 48, 60)

// channel is a public channel whose signatures and funding have been checked.
type channel struct {
	id           ln.ShortID
	ends         [2]*node
	funding      wire.OutPoint
	capacity     ln.Sat
	announcement message
	updates      [2]message
	// spend is an empty message in the sequence while spentAt is set. It comes after the updates, which a spent channel would not take.
	spend       message
	added       uint32 // Unix time
	spentAt     int32  // the height of the funding's spend, or zero
	unsupported bool   // it requires a feature
}

func (c *channel) updated() bool { return c.updates[0].data != nil || c.updates[1].data != nil }

// relayable is false of a channel whose announcement BOLT 7 says not to send.
func (c *channel) relayable() bool { return c.updated() && c.spentAt == 0 }

// node is an end of some channel.
type node struct {
	id           ln.NodeID
	channels     int
	announcement message
}

// store holds the graph, and keeps the search's copy in step. Its callers have verified what they give it.
// The methods with exported names take the lock, and the others need it held.
type store struct {
	cfg    *Config
	routes *route.Graph

	mu        sync.RWMutex
	channels  map[ln.ShortID]*channel
	ids       []ln.ShortID // in order
	byFunding map[wire.OutPoint]*channel
	nodes     map[ln.NodeID]*node
	sequence  sequence
	deferred  map[*message]struct{} // changed too often, and not yet published
	unchecked map[ln.ShortID]provenance
	closed    recentIDs
}

func newStore(cfg *Config, routes *route.Graph) *store {
	return &store{
		cfg: cfg, routes: routes, channels: map[ln.ShortID]*channel{}, byFunding: map[wire.OutPoint]*channel{},
		nodes: map[ln.NodeID]*node{}, deferred: map[*message]struct{}{}, unchecked: map[ln.ShortID]provenance{},
	}
}

func (s *store) now() uint32 { return uint32(s.cfg.Date().Unix()) }

func (s *store) tooFarAhead(timestamp uint32) bool {
	return lnwire.Postdated(timestamp, s.cfg.Date())
}

func stale(timestamp, now uint32) bool {
	return time.Duration(int64(now)-int64(timestamp))*time.Second > staleAfter
}

func (s *store) timely(timestamp uint32) bool {
	return !stale(timestamp, s.now()) && !s.tooFarAhead(timestamp)
}

// record is a verified message, as the file and the other machines get it.
type record struct {
	Message []byte `cbor:"1,keyasint,omitzero"`
	// Funding and Capacity come with a channel_announcement.
	Funding  wire.OutPoint `cbor:"2,keyasint,omitzero"`
	Capacity ln.Sat        `cbor:"3,keyasint,omitzero"`
	// SpentAt does too. The announcement is then repeated when its funding is spent.
	SpentAt int32 `cbor:"4,keyasint,omitzero"`

	provenance provenance
}

// Put reports whether a record was news. decoded is its message.
func (s *store) Put(r record, decoded lnwire.Message, from origin) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m, ok := decoded.(*lnwire.ChannelAnnouncement); ok && r.SpentAt != 0 {
		defer s.spend(m.ShortID, r.SpentAt, from)
	}
	if !s.isNews(decoded) {
		return false
	}
	switch m := decoded.(type) {
	case *lnwire.ChannelAnnouncement:
		s.addChannel(m, r, from)
	case *lnwire.ChannelUpdate:
		c := s.channels[m.ShortID]
		if !c.updated() { // Peers have not been sent the announcement yet.
			s.sequence.publish(&c.announcement)
		}
		s.change(&c.updates[side(m)], r.Message, m.Timestamp, from)
		s.setDirection(c, m)
	case *lnwire.NodeAnnouncement:
		s.change(&s.node(m.Node).announcement, r.Message, m.Timestamp, from)
		_, unsupported := m.Features.Unsupported(routable)
		s.routes.Bar(m.Node, unsupported)
		s.routes.SetRelaysMessages(m.Node, m.Features.Has(lnwire.OnionMessages))
	}
	return true
}

// PutAll takes records that this node has verified before.
func (s *store) PutAll(records []record, from origin) {
	for _, r := range records {
		if decoded, err := lnwire.Decode(r.Message); err == nil {
			s.Put(r, decoded, from)
		}
	}
}

// IsNews reports whether Put would take a message.
func (s *store) IsNews(m lnwire.Message) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.isNews(m)
}

func (s *store) isNews(decoded lnwire.Message) bool {
	switch m := decoded.(type) {
	case *lnwire.ChannelAnnouncement:
		return s.channels[m.ShortID] == nil && !s.closed.has(m.ShortID)
	case *lnwire.ChannelUpdate:
		c := s.channels[m.ShortID]
		return c != nil && s.replaces(m.Timestamp, &c.updates[side(m)]) && s.timely(m.Timestamp) && (c.spentAt == 0 || m.Disabled())
	case *lnwire.NodeAnnouncement:
		n := s.nodes[m.Node]
		return (n == nil || s.replaces(m.Timestamp, &n.announcement)) && !s.tooFarAhead(m.Timestamp)
	}
	return false
}

// replaces also holds if the old message was taken while our clock was far ahead.
func (s *store) replaces(timestamp uint32, old *message) bool {
	return timestamp > old.timestamp || s.tooFarAhead(old.timestamp)
}

// side says which of a channel's ends has made an update.
func side(m *lnwire.ChannelUpdate) int { return int(m.ChannelFlags & lnwire.UpdateFromSecondNode) }

// node adds a node if it is new. One that gets no channel is pruned.
func (s *store) node(id ln.NodeID) *node {
	if s.nodes[id] == nil {
		s.nodes[id] = &node{id: id, announcement: message{own: id == s.cfg.Self}}
	}
	return s.nodes[id]
}

func (s *store) addChannel(m *lnwire.ChannelAnnouncement, r record, from origin) {
	c := &channel{id: m.ShortID, funding: r.Funding, capacity: r.Capacity, added: s.now()}
	_, c.unsupported = m.Features.Unsupported(nil)
	blank := message{channel: c, own: slices.Contains(m.Nodes[:], s.cfg.Self)}
	c.announcement, c.updates, c.spend = blank, [2]message{blank, blank}, blank
	for i, id := range m.Nodes {
		c.ends[i] = s.node(id)
		c.ends[i].channels++
	}
	at, _ := slices.BinarySearch(s.ids, c.id)
	s.ids = slices.Insert(s.ids, at, c.id)
	s.channels[c.id], s.byFunding[c.funding], s.unchecked[c.id] = c, c, r.provenance
	s.change(&c.announcement, r.Message, 0, from)
}

func (s *store) change(m *message, data []byte, timestamp uint32, from origin) {
	s.sequence.set(m, data)
	m.timestamp, m.origin = timestamp, from
	s.publishOrDefer(m, s.now())
}

func (s *store) publishOrDefer(m *message, now uint32) {
	if m.nextFree > now+(changeBurst-1)*changeSeconds {
		s.deferred[m] = struct{}{}
		return
	}
	delete(s.deferred, m)
	m.nextFree = max(m.nextFree, now) + changeSeconds
	s.sequence.publish(m)
}

// PublishDeferred passes on the changes whose turn has come.
func (s *store) PublishDeferred() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	for m := range s.deferred {
		s.publishOrDefer(m, now)
	}
}

func (s *store) setDirection(c *channel, m *lnwire.ChannelUpdate) {
	from, to := c.ends[side(m)].id, c.ends[1-side(m)].id
	if m.Disabled() || c.unsupported || m.HTLCMaximum > uint64(c.capacity.Msat()) {
		s.routes.Remove(c.id, from, to)
		return
	}
	s.routes.Set(route.Direction{
		Channel: c.id, From: from, To: to, Capacity: c.capacity, Policy: m.Policy, MinHTLC: m.HTLCMinimum, MaxHTLC: ln.Msat(m.HTLCMaximum),
	})
}

// Ends returns the nodes of a channel.
func (s *store) Ends(id ln.ShortID) (ends [2]ln.NodeID, known bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	c := s.channels[id]
	if c == nil {
		return ends, false
	}
	return [2]ln.NodeID{c.ends[0].id, c.ends[1].id}, true
}

// HasChannels reports whether a node has a public channel.
func (s *store) HasChannels(id ln.NodeID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.nodes[id] != nil && s.nodes[id].channels > 0
}

// SurelyForeign reports whether a channel is known to be between two other nodes. It says no rather than wait for the lock.
func (s *store) SurelyForeign(id ln.ShortID) bool {
	if !s.mu.TryRLock() {
		return false
	}
	defer s.mu.RUnlock()
	return s.channels[id] != nil && !s.channels[id].announcement.own
}

// readBatch is how many messages a reader looks at while it holds the lock.
const readBatch = 512

// Read visits the next few messages after a cursor, and reports whether more follow. visit must keep only their data.
func (s *store) Read(after cursor, visit func(*message)) (next cursor, more bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	entries := s.sequence.after(after, readBatch)
	for _, e := range entries {
		if !e.outdated() {
			visit(e.message)
		}
		after = e.number
	}
	return after, len(entries) == readBatch
}

// Records is Read for the file or another machine. It leaves out what came from there.
func (s *store) Records(after cursor, reader origin) (records []record, next cursor, more bool) {
	next, more = s.Read(after, func(m *message) {
		r := record{Message: m.data}
		switch c := m.channel; {
		case m.kind() == lnwire.TypeChannelAnnouncement:
			r.Funding, r.Capacity = c.funding, c.capacity
		case len(m.data) > 0:
		default:
			r = record{Message: c.announcement.data, Funding: c.funding, Capacity: c.capacity, SpentAt: c.spentAt}
		}
		if m.origin != reader {
			records = append(records, r)
		}
	})
	return records, next, more
}
