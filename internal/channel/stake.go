package channel

import (
	"fmt"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// checkOwnDelta allows for other nodes, which want the reserve even of a side that adds money.
func (c *Channel) checkOwnDelta(delta ln.Sat, v commitments.View, inSettlement bool) error {
	s := c.ownStake(delta, inSettlement)
	if delta > 0 && !inSettlement && c.peerMovesReserves() && v.Ours.Sat()+delta < s.LocalReserve {
		return fmt.Errorf("our balance would still be below its reserve of %d sat", s.LocalReserve)
	}
	return c.commits.CheckStakeIn(v, s)
}

// ownStake is that of a splice to which the peer adds nothing.
func (c *Channel) ownStake(delta ln.Sat, inSettlement bool) stake {
	if inSettlement {
		return stake{LocalDelta: delta, LocalReserve: c.Funding.Stake.LocalReserve, RemoteReserve: c.Funding.Stake.RemoteReserve}
	}
	return c.standardStake(delta, 0)
}

// peerMovesReserves reports whether the peer is of another implementation. Offline that is not known.
func (c *Channel) peerMovesReserves() bool {
	return c.session != nil && !c.session.conn.Init.Has(lnwire.Settlements)
}

// standardStake sets the reserves of a standard splice. Some nodes move them to 1% of the new capacity
// and some keep the old ones, at least until the lock. So we keep the higher, and hold the peer to the lowest that it has had.
func (c *Channel) standardStake(local, remote ln.Sat) stake {
	percent := max((c.Funding.Capacity+local+remote)/100, c.Local.DustLimit, c.Remote.DustLimit)
	s := stake{LocalDelta: local, RemoteDelta: remote, LocalReserve: c.Local.Reserve, RemoteReserve: c.Remote.Reserve}
	if c.peerMovesReserves() {
		s.LocalReserve, s.RemoteReserve = max(percent, s.LocalReserve), min(percent, s.RemoteReserve, c.Funding.Stake.RemoteReserve)
	}
	return s
}
