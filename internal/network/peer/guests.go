package peer

import (
	"container/list"
	"errors"
	"net"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

var errCrowdedOut = errors.New("the machine is full, and the peer has no channel")

// guests are the accepted sockets that no shard has vouched for. Node ids are free, so a full machine makes room
// among these, at the cost of the source that has the most. The Manager's mu guards them.
type guests struct {
	all      map[net.Conn]*guest
	bySource map[source]*party
	census   census
	// relays counts the strangers that have a second socket, to the machine that serves them.
	relays int
}

// party is one source's guests, oldest first. Strangers are known to have no channel, and callers are not known yet.
type party struct{ strangers, callers list.List }

type guest struct {
	socket  net.Conn
	source  source
	link    *session // nil unless it is a stranger's that ends here
	sockets int      // that it counts for among the strangers'
	among   *list.List
	element *list.Element
}

func newGuests() guests {
	return guests{all: map[net.Conn]*guest{}, bySource: map[source]*party{}, census: newCensus()}
}

func (gs *guests) sockets() int { return len(gs.all) + gs.relays }

func (gs *guests) add(socket net.Conn) {
	g := &guest{socket: socket, source: sourceOf(socket)}
	if gs.bySource[g.source] == nil {
		gs.bySource[g.source] = new(party)
	}
	g.among = &gs.bySource[g.source].callers
	gs.all[socket], g.element = g, g.among.PushBack(g)
	gs.census.add(g.source, 1)
}

func (gs *guests) remove(socket net.Conn) {
	if g := gs.all[socket]; g != nil {
		g.among.Remove(g.element)
		delete(gs.all, socket)
		gs.relays -= g.sockets / 2
		if gs.census.add(g.source, -1); gs.census.count[g.source] == 0 {
			delete(gs.bySource, g.source)
		}
	}
}

// spare returns the guest that gives way to one from a source, or nil. A caller does so only for a smaller source,
// or in a storm of honest peers each would be put out by the next.
func (gs *guests) spare(newcomer source) *guest {
	switch p := gs.bySource[gs.census.largest()]; {
	case p == nil:
	case p.strangers.Len() > 0:
		return p.strangers.Front().Value.(*guest)
	case gs.census.outnumbered(newcomer):
		return p.callers.Back().Value.(*guest)
	}
	return nil
}

// noteStanding says whether a socket's peer is a stranger. One that is not keeps its place for good, and the result
// is false from then on.
func (m *Manager) noteStanding(socket net.Conn, link *session, stranger bool) (news bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	g := m.guests.all[socket]
	switch {
	case g == nil:
		return false
	case stranger && g.sockets > 0:
	case stranger:
		if g.sockets = 1; link == nil {
			g.sockets = 2
		}
		m.guests.relays += g.sockets / 2
		g.among.Remove(g.element)
		g.link, g.among = link, &m.guests.bySource[g.source].strangers
		g.element = g.among.PushBack(g)
	default:
		m.guests.remove(socket)
	}
	return true
}

// noteStanding also tells the machine that relays the peer, whose sockets are at stake too.
func (s *session) noteStanding(stranger bool) {
	s.vouched.Store(!stranger)
	if s.m.noteStanding(s.socket, s, stranger) && s.conn.relayed {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.send(&lnwire.Relay{Peer: s.peer, Stranger: stranger})
	}
}

// makeRoom reports whether there are fewer than most sockets, after closing a guest's if need be. It needs mu.
func (m *Manager) makeRoom(most int, newcomer source) bool {
	if m.held() < most {
		return true
	}
	g := m.guests.spare(newcomer)
	if g == nil {
		return false
	}
	m.guests.remove(g.socket)
	delete(m.sockets, g.socket)
	if g.link != nil {
		g.link.end(errCrowdedOut, 0)
	}
	g.socket.Close()
	return true
}
