package splicing

import (
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// checkOwnDelta allows for other nodes, which want the reserve even of a side that adds money.
func (sp *Splicer) checkOwnDelta(delta ln.Sat, v commitments.View, inSettlement bool) error {
	s := sp.ownStake(delta, inSettlement)
	if delta > 0 && !inSettlement && sp.peerMovesReserves() && v.Ours.Sat()+delta < s.LocalReserve {
		return fmt.Errorf("our balance would still be below its reserve of %d sat", s.LocalReserve)
	}
	if delta < 0 && sp.terms.Profile().Has(commitments.NeedsOpenerAboveReserve) && sp.terms.Opener { // or Core Lightning would pay us nothing
		s.LocalReserve += bolt3.Cost(v.Rate, spareHTLCs) - bolt3.Cost(v.Rate, 0)
	}
	return sp.checkStakeIn(v, s)
}

// ownStake is that of a splice to which the peer adds nothing.
func (sp *Splicer) ownStake(delta ln.Sat, inSettlement bool) stake {
	if inSettlement {
		return stake{LocalDelta: delta, LocalReserve: sp.host.Funding().Stake.LocalReserve, RemoteReserve: sp.host.Funding().Stake.RemoteReserve}
	}
	return sp.standardStake(delta, 0)
}

// peerMovesReserves reports whether the peer is of another implementation. Offline that is not known.
// A peer whose reserve stands behind bonded HTLCs must not get a lower one by posing as that.
func (sp *Splicer) peerMovesReserves() bool {
	return !sp.terms.Format.Bonds() && sp.host.Conn() != nil && !sp.host.Conn().Init.Has(lnwire.Settlements)
}

// standardStake sets the reserves of a standard splice. Some nodes move them to 1% of the new capacity
// and some keep the old ones, so we keep the higher and hold the peer to the lower. Core Lightning applies a move
// only from its next connection, so the peer's never rises.
func (sp *Splicer) standardStake(local, remote ln.Sat) stake {
	percent := (sp.host.Funding().Capacity + local + remote) / 100
	s := stake{LocalDelta: local, RemoteDelta: remote, LocalReserve: sp.terms.Local.Reserve, RemoteReserve: sp.terms.Remote.Reserve}
	if sp.peerMovesReserves() {
		s.LocalReserve = max(percent, sp.terms.Local.DustLimit, sp.terms.Remote.DustLimit, s.LocalReserve)
		s.RemoteReserve = min(max(percent, min(sp.terms.Local.DustLimit, sp.terms.Remote.DustLimit)), sp.host.Funding().Stake.RemoteReserve)
	}
	return s
}

// checkOpenerStays refuses a splice with Core Lightning that raises our reserve beyond what we have, if we opened the channel.
// It would then take no commitment of ours, and send no payment. Others bear that, and unlike it they change their key in a splice.
func (sp *Splicer) checkOpenerStays(f *base.FundingOutput) error {
	s := f.Stake
	if !sp.terms.Profile().Has(commitments.NeedsOpenerAboveReserve) || f.RemoteKey != sp.host.Funding().RemoteKey || !sp.terms.Opener || s.LocalReserve <= sp.host.Funding().Stake.LocalReserve {
		return nil
	}
	v := sp.commits.Newest()
	if need := s.LocalReserve + bolt3.Cost(v.Rate, len(sp.commits.HTLCs())+spareHTLCs); v.Ours.Sat()+s.LocalDelta < need {
		return fmt.Errorf("the channel's opener would need %d sat for its new reserve and fees; pay it that first, or add less", need)
	}
	return nil
}

// spareHTLCs is how many more an opener must be able to pay for above its reserve, so that it can still be paid.
const spareHTLCs = 5

type stake = commitments.Stake

// checkStake checks a new funding against the newest view.
func (sp *Splicer) checkStake(s stake) error { return sp.checkStakeIn(sp.commits.Newest(), s) }

func (sp *Splicer) checkStakeIn(v commitments.View, s stake) error {
	return sp.commits.CheckStake(v, s, sp.splice.inherited(), sp.node.Market())
}

// PlannedStakes returns those of a settlement's part and of a queued request. Either may be nil.
func (sp *Splicer) PlannedStakes() (inPart, queued *stake) {
	if p := sp.part(); p != nil {
		inPart = &p.Planned.Stake
		// A push is ours only from the lock, so it must not make up for what we take out beside it.
		if s := as[*memberSplice](sp); s != nil && s.Phase == answered && !s.Over && s.Push.Amount > 0 {
			own := *inPart
			own.LocalDelta -= s.Push.Amount
			inPart = &own
		}
	}
	return inPart, sp.queuedStake()
}

// Room is what is left for one more HTLC. It must also fit the fundings that are only planned.
func (sp *Splicer) Room(rate ln.FeeRate) commitments.Room {
	inPart, queued := sp.PlannedStakes()
	return sp.commits.Room(rate, inPart, queued)
}
