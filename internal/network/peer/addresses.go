package peer

import (
	"errors"
	"net"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

const (
	maxAddrLength = 255 + len(":65535")
	maxAddresses  = 32
)

var errBadAddresses = errors.New("addresses: over 32, or one is not host:port")

func isAddr(addr string) bool {
	_, _, err := net.SplitHostPort(addr)
	return err == nil && len(addr) <= maxAddrLength
}

func fitToDial(addrs []string) bool {
	return len(addrs) <= maxAddresses && !slices.ContainsFunc(addrs, func(addr string) bool { return !isAddr(addr) })
}

// Advertise tells callers where this node's machines are: those that are connected, if that is news, and
// each that comes. Of too many it keeps the last, which are the newest.
func (m *Manager) Advertise(addrs []string) {
	addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return !isAddr(addr) })
	addrs = addrs[max(0, len(addrs)-maxAddresses):]
	if old := m.addresses.Load(); old == nil || !slices.Equal(old.Addrs, addrs) {
		m.addresses.Store(&lnwire.Addresses{Addrs: addrs})
		m.Readvertise()
	}
}

// Readvertise tells each caller what has changed of the addresses and of its shard's heirs.
func (m *Manager) Readvertise() { m.visitLinks((*session).advertise) }

// advertise says nothing on a link that is not admitted yet, which would take that for being served.
func (s *session) advertise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticket != nil && !s.life.waiting {
		s.queue(s.news()...)
		s.flush()
	}
}

// news needs mu.
func (s *session) news() (news []lnwire.Message) {
	if !s.follows() {
		return nil
	}
	if list := s.m.addresses.Load(); list != s.told {
		s.told, news = list, append(news, list)
	}
	if s.m.cfg.Heirs != nil {
		if heirs := s.m.cfg.Heirs(s.peer); heirs != nil && heirs != s.heirs && fitToDial(heirs.Addrs) {
			s.heirs, news = heirs, append(news, s.m.withSpread(*heirs))
		}
	}
	return news
}

// learnHeirs listens only to a hub that we dialled. They are not stored, since they change with every leader.
func (s *session) learnHeirs(heirs *lnwire.Heirs) {
	if s.life.wary == nil {
		return
	}
	s.m.mu.Lock()
	defer s.m.mu.Unlock()
	if k := s.m.kept[s.peer]; k != nil {
		k.heirs = heirs.Addrs
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.life.wary.cutOff, s.life.wary.spread = heirs.CutOff, spreadOf(heirs)
}

// Recall says where a peer's last link was made before this node restarted, when it was given addrs.
// If Keep comes next with the same ones, it dials there first, which saves a redirect.
func (m *Manager) Recall(peer ln.NodeID, addrs []string, last string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.kept[peer] == nil && (m.parted == nil || m.parted.peer != peer) {
		m.parted = &keeper{peer: peer, addrs: addrs, last: last}
	}
}

// Learn has a peer that is kept dialled at these addresses before those that Keep was given.
func (m *Manager) Learn(peer ln.NodeID, addrs []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if k := m.kept[peer]; k != nil {
		k.told = addrs
	}
}
