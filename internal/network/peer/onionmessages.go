package peer

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// floodWork is what an onion message beyond its link's rate counts for against Limits.Rate. TCP then holds a flood to 500 a second.
const floodWork = 100

// Messenger takes onion messages off the links, so that they never enter a shard.
type Messenger interface {
	// Take must not block or keep data. If it reports false, the link is read more slowly.
	Take(from *MessageSender, data []byte) (withinRate bool)
}

// MessageSender is a link as a Messenger sees it. One goroutine has it at a time.
type MessageSender struct {
	Peer ln.NodeID
	// Vouched is as for Vouch.
	Vouched bool
	// Account is the Messenger's, for the link's rates.
	Account any
}

func (s *session) takeOnionMessage(in *input, data []byte) {
	if s.m.cfg.Messenger == nil {
		return
	}
	if s.sender == nil {
		s.sender = &MessageSender{Peer: s.peer}
	}
	s.sender.Vouched = s.vouched.Load()
	if withinRate := s.m.cfg.Messenger.Take(s.sender, data); !withinRate {
		in.work += floodWork
	}
}

// SendOnionMessage queues an onion message, or one about its route. Like gossip, it is refused by a link that has much unsent.
func (m *Manager) SendOnionMessage(to ln.NodeID, message lnwire.Message) (taken bool) {
	s := m.linkTo(to)
	if s == nil || !s.init.Has(lnwire.OnionMessages) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.size < maxUnsentForGossip && s.send(message)
}

// InitOf returns nil if the peer has no link at this machine.
func (m *Manager) InitOf(peer ln.NodeID) *lnwire.Init {
	if s := m.linkTo(peer); s != nil {
		return s.init
	}
	return nil
}

// Hubs lists the linked peers that are hubs, in order. It looks at every link.
func (m *Manager) Hubs() (hubs []ln.NodeID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, s := range m.links {
		if s.init.Coordinator {
			hubs = append(hubs, id)
		}
	}
	slices.SortFunc(hubs, func(a, b ln.NodeID) int { return slices.Compare(a[:], b[:]) })
	return hubs
}
