package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// maxVisitDials bounds the addresses and redirects that one visit tries.
const maxVisitDials = 4

var errVisitOver = errors.New("the link was only for onion messages")

// Visit makes a link to a peer that is not kept, and ends it after a time unless the peer is no stranger by then. It dials once,
// and only addresses that are allowed, since a stranger has chosen them and any redirect.
func (m *Manager) Visit(ctx context.Context, peer ln.NodeID, addrs []string, allowed func(addr string) bool, lasts time.Duration) error {
	if here, _ := m.cfg.Locate(peer); !here {
		return errElsewhere
	}
	err := errNoAddress
	for dials := 0; dials < maxVisitDials && len(addrs) > 0 && !m.keeps(peer); dials++ {
		addr := addrs[0]
		if addrs = addrs[1:]; !allowed(addr) {
			continue
		}
		var s *session
		var next string
		switch s, next, err = m.knock(ctx, peer, addr); {
		case s != nil:
			go s.start()
			time.AfterFunc(lasts, s.endVisit)
			return nil
		case errors.Is(err, errDuplicate):
			return nil
		case next != "":
			addrs, err = slices.Concat([]string{next}, addrs), errNoAddress
		}
	}
	return err
}

func (m *Manager) keeps(peer ln.NodeID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.kept[peer] != nil
}

// knock returns a link that has yet to start, or the address that it was redirected to.
func (m *Manager) knock(ctx context.Context, peer ln.NodeID, addr string) (s *session, next string, err error) {
	c, err := m.open(ctx, addr, peer, firstDialTimeout, m.ourInit())
	if err != nil {
		return nil, "", err
	}
	defer func() {
		if s == nil {
			m.release(c.socket)
		}
	}()
	first, err := c.receive()
	if err != nil {
		return nil, "", err
	}
	if redirect, ok := first.(*lnwire.Redirect); ok {
		return nil, redirect.Addr, nil
	}
	init, err := m.checkInit(c, first)
	if err != nil {
		return nil, "", err
	}
	s, err = m.link(c, peer, init)
	return s, "", err
}

func (s *session) endVisit() {
	if !s.vouched.Load() && !s.m.keeps(s.peer) {
		s.end(errVisitOver, linger)
	}
}
