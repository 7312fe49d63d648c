package peer

import (
	"errors"
	"maps"
	"net"
	"slices"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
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
	m.mu.Lock()
	defer m.mu.Unlock()
	if old := m.addresses.Load(); m.ctx.Err() != nil || old != nil && slices.Equal(old.Addrs, addrs) {
		return
	}
	m.addresses.Store(&lnwire.Addresses{Addrs: addrs})
	links := slices.Collect(maps.Values(m.links))
	m.running.Go(func() {
		for _, s := range links {
			s.advertise()
		}
	})
}

// advertise says nothing on a link that is not admitted yet, which would take that for being served.
func (s *session) advertise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if list := s.m.addresses.Load(); list != s.told && s.follows() && s.ticket != nil && !s.life.waiting {
		s.told = list
		s.send(list)
	}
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
