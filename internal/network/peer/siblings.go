package peer

import (
	"context"

	"harborlane.example/spliced/internal/base/ln"
)

// Siblings is a machine's dealings with the others of its node. Its methods must be quick.
type Siblings interface {
	// Detour returns the address of a machine to relay a peer through, if this one has no link to that of the peer's leader.
	Detour(ln.NodeID) (addr string)
	// Full reports whether the machine of the peer's leader has no room for more peers.
	Full(ln.NodeID) bool
	// Referred is told of each peer that is redirected or relayed, and Arrived of each handshake at our own door.
	Referred(ln.NodeID)
	Arrived()
}

// onlyChild is the Siblings of a node that has one machine.
type onlyChild struct{}

func (onlyChild) Detour(ln.NodeID) string { return "" }
func (onlyChild) Full(ln.NodeID) bool     { return false }
func (onlyChild) Referred(ln.NodeID)      {}
func (onlyChild) Arrived()                {}

func (m *Manager) siblings() Siblings {
	if m.cfg.Siblings == nil {
		return onlyChild{}
	}
	return m.cfg.Siblings
}

// Knock shakes hands with another of our machines at its address for peers, and hangs up.
func (m *Manager) Knock(ctx context.Context, addr string) error {
	c, err := m.open(ctx, addr, m.identity.Public(), firstDialTimeout)
	if err == nil {
		m.release(c.socket)
	}
	return err
}
