package channel

import (
	"fmt"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/base"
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
	if delta < 0 && c.Profile().Has(commitments.NeedsOpenerAboveReserve) && c.Opener { // or Core Lightning would pay us nothing
		s.LocalReserve += bolt3.Cost(v.Rate, spareHTLCs) - bolt3.Cost(v.Rate, 0)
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
// and some keep the old ones, so we keep the higher and hold the peer to the lower. Core Lightning applies a move
// only from its next connection, so the peer's never rises.
func (c *Channel) standardStake(local, remote ln.Sat) stake {
	percent := (c.Funding.Capacity + local + remote) / 100
	s := stake{LocalDelta: local, RemoteDelta: remote, LocalReserve: c.Local.Reserve, RemoteReserve: c.Remote.Reserve}
	if c.peerMovesReserves() {
		s.LocalReserve = max(percent, c.Local.DustLimit, c.Remote.DustLimit, s.LocalReserve)
		s.RemoteReserve = min(max(percent, min(c.Local.DustLimit, c.Remote.DustLimit)), c.Funding.Stake.RemoteReserve)
	}
	return s
}

// checkOpenerStays refuses a splice with Core Lightning that raises our reserve beyond what we have, if we opened the channel.
// It would then take no commitment of ours, and send no payment. Others bear that, and unlike it they change their key in a splice.
func (c *Channel) checkOpenerStays(f *base.FundingOutput) error {
	s := f.Stake
	if !c.Profile().Has(commitments.NeedsOpenerAboveReserve) || f.RemoteKey != c.Funding.RemoteKey || !c.Opener || s.LocalReserve <= c.Funding.Stake.LocalReserve {
		return nil
	}
	v := c.commits.Newest()
	if need := s.LocalReserve + bolt3.Cost(v.Rate, len(c.commits.HTLCs())+spareHTLCs); v.Ours.Sat()+s.LocalDelta < need {
		return fmt.Errorf("the channel's opener would need %d sat for its new reserve and fees; pay it that first, or add less", need)
	}
	return nil
}

// shortAt reports whether Core Lightning would refuse even a cut to that rate, since the fee would still take our reserve.
func (c *Channel) shortAt(rate ln.FeeRate) bool {
	return c.Profile().Has(commitments.NeedsOpenerAboveReserve) && c.Splices && c.commits.Newest().Ours.Sat() < c.Funding.Stake.LocalReserve+bolt3.Cost(rate, len(c.commits.HTLCs()))
}

// spareHTLCs is how many more an opener must be able to pay for above its reserve, so that it can still be paid.
const spareHTLCs = 5
