package commitments

import (
	"cmp"
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/risk"
)

// A penalty takes a revoked commitment's outputs, but not what that commitment burns: its fee, its dust, its prepaid
// fees and the price of punishing each HTLC. The cheat's present balance is all that makes up for that. So each side
// must keep a bond on each funding, by the dearest commitment that it has ever held there. The sum needs no fee
// estimate, so both ends find the same.
//
// HTLCs that a side was offered are left out, or any stranger could freeze its balance with payments that fail. The end that
// offers those bounds them itself. Only an opener answers for their outputs, since it can raise the rate afterwards.
// Bonded HTLCs do count, since the cheat may keep them, but never for more than half of the reserve that it has anyway.
const (
	// maxBurn is how much more than its balance a cheat may burn.
	maxBurn ln.Sat = 100_000
	// punishPrice is for one output, at about 10 sat/vB.
	punishPrice ln.Sat = 1500
	// bondStep keeps a bond from being stored anew at each small rise.
	bondStep ln.Sat = 1000
	// peakStep does the same for a peak.
	peakStep = 8
)

// Past is the worst of the commitments that have been signed on a funding.
type Past struct {
	// LocalBond and RemoteBond are what each side must keep because of its own.
	LocalBond  ln.Sat `cbor:"1,keyasint,omitzero"`
	RemoteBond ln.Sat `cbor:"2,keyasint,omitzero"`
	// LocalPeak and RemotePeak are about the most HTLC outputs that one of each side's has had.
	LocalPeak  int `cbor:"3,keyasint,omitzero"`
	RemotePeak int `cbor:"4,keyasint,omitzero"`
	// RemoteOffered is the same for those that the peer offered, and that a penalty could spend more than punishPrice on.
	RemoteOffered int `cbor:"5,keyasint,omitzero"`
	// LocalReach and RemoteReach are the least reach of each side's, or zero for no limit.
	LocalReach  ln.FeeRate `cbor:"6,keyasint,omitzero"`
	RemoteReach ln.FeeRate `cbor:"7,keyasint,omitzero"`
}

// Join takes in what else has been signed.
func (p *Past) Join(other Past) {
	p.LocalBond, p.RemoteBond = max(p.LocalBond, other.LocalBond), max(p.RemoteBond, other.RemoteBond)
	p.LocalPeak, p.RemotePeak = max(p.LocalPeak, other.LocalPeak), max(p.RemotePeak, other.RemotePeak)
	p.RemoteOffered = max(p.RemoteOffered, other.RemoteOffered)
	p.LocalReach, p.RemoteReach = shorter(p.LocalReach, other.LocalReach), shorter(p.RemoteReach, other.RemoteReach)
}

// AlwaysFewHTLCs reports whether the channel has fewer than eight HTLCs, and no commitment on its funding has had eight outputs for them.
func (s *State) AlwaysFewHTLCs() bool {
	return len(s.htlcs) < peakStep && s.funding.LocalPeak == 0 && s.funding.RemotePeak == 0
}

// shorter takes zero for no limit.
func shorter(a, b ln.FeeRate) ln.FeeRate { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func bondFor(burn ln.Sat) ln.Sat { return (max(0, burn-maxBurn) + bondStep - 1) / bondStep * bondStep }

// burn is what an HTLC adds to that of our commitment or the peer's, besides the fee for its output.
func (h *HTLC) burn(local bool) ln.Sat {
	if h.Incoming == local {
		return 0
	}
	return min(h.Amount.Sat(), punishPrice+h.FeeOn(local))
}

// raiseBonds notes that a commitment of ours, or of the peer's, is signed on some fundings.
func (s *State) raiseBonds(local bool, at cut, fundings []*Funding) {
	past, v := s.pastOf(local, at), s.view(at)
	for _, f := range fundings {
		if local {
			past.LocalReach = risk.Close{Outputs: v.localOutputs, Rate: v.Rate}.Reach(v.Ours.Sat()+f.Stake.LocalDelta-s.terms.Local.DustLimit, s.terms.Opener)
		} else {
			past.RemoteReach = risk.Close{Outputs: v.remoteOutputs, Rate: v.Rate}.Reach(v.Theirs.Sat()+f.Stake.RemoteDelta-s.terms.Remote.DustLimit, !s.terms.Opener)
		}
		f.Join(past)
	}
}

// pastOf has the bond and the peaks that a commitment of ours, or of the peer's, brings to any funding.
func (s *State) pastOf(local bool, at cut) Past {
	owner := &s.terms.Remote
	if local {
		owner = &s.terms.Local
	}
	var all, outputs, offered int
	var burn, bonded ln.Sat
	for _, h := range s.htlcs {
		if !h.within(at) {
			continue
		}
		if burn += h.burn(local); owner.Trims(h.Amount) {
			continue
		}
		if all++; h.Incoming != local || s.terms.Opener == local {
			outputs++
		}
		if h.Bonded && h.Incoming == local {
			bonded += h.Amount.Sat()
		}
		if h.Incoming && h.Amount > punishPrice.Msat() {
			offered++
		}
	}
	bond := bondFor(burn + min(bonded, maxBonded(owner.Reserve)) + bolt3.Cost(s.rateAt(at), outputs))
	if local {
		return Past{LocalBond: bond, LocalPeak: all / peakStep * peakStep}
	}
	return Past{RemoteBond: bond, RemotePeak: all / peakStep * peakStep, RemoteOffered: offered / peakStep * peakStep}
}

// firstBonds are those that each side would have on a new funding, if v were the first commitment there.
// Only a spliced peer holds us to ours.
func (s *State) firstBonds(v View, past Past, market ln.FeeRate) (ours, theirs ln.Sat) {
	empty := bondFor(bolt3.Cost(v.Rate, 0))
	past.Join(Past{LocalBond: empty, RemoteBond: empty})
	if v.hasHTLCs {
		past.Join(s.pastOf(true, s.next))
		past.Join(s.pastOf(false, s.next))
	}
	if s.terms.SharesFee {
		ours = past.LocalBond
	}
	return ours, past.remoteBondIn(market)
}

// checkRaisedBond refuses a fee rate that would raise an opening peer's bond past its balance, and so burn that bond as the fee.
func (s *State) checkRaisedBond(at cut) error {
	bond, theirs := s.pastOf(false, at).RemoteBond, s.view(at).Theirs.Sat()
	for f := range s.fundings {
		if bond > f.RemoteBond && theirs+f.Stake.RemoteDelta < bond {
			return fmt.Errorf("the fee rate would raise the opener's bond to %d sat, which is more than it has", bond)
		}
	}
	return nil
}

// peerKeeps is the peer's balance if it pays the HTLCs that match.
func (s *State) peerKeeps(match func(*HTLC) bool) ln.Msat {
	theirs := s.Folded().Theirs
	for _, h := range s.htlcs {
		if h.Incoming && match(h) {
			theirs -= h.Amount
		}
	}
	return theirs
}

// remoteBondIn is the peer's bond in a market where a penalty may cost more than punishPrice.
func (p *Past) remoteBondIn(market ln.FeeRate) ln.Sat {
	each, outputs := max(punishPrice, market.Fee(risk.PenaltyWeight)), ln.Sat(p.RemoteOffered)
	if p.RemoteBond == 0 {
		return bondFor(outputs * each)
	}
	return p.RemoteBond + outputs*(each-punishPrice)
}

// PeerSpare is how much more the peer may pay us and still keep its bonds and reserves, if it pays the HTLCs that match.
func (s *State) PeerSpare(match func(*HTLC) bool, market ln.FeeRate) ln.Msat {
	theirs, spare := s.peerKeeps(match), ln.MaxMoney.Msat()
	for f := range s.fundings {
		if bond := f.remoteBondIn(market); bond > 0 {
			spare = min(spare, theirs+(f.Stake.RemoteDelta-bond).Msat())
		}
		// An HTLC may have arrived while this funding was one that the peer overlooks.
		spare = min(spare, theirs+(f.Stake.RemoteDelta-f.Stake.RemoteReserve).Msat())
	}
	return spare
}

// keepBonds narrows r to what both sides' bonds on one funding allow. Only a spliced peer holds us to ours.
func (s *State) keepBonds(r *Room, stake *Stake, past *Past, rate ln.FeeRate) {
	if past.RemoteBond > 0 {
		r.Receive = min(r.Receive, r.theirs+(stake.RemoteDelta-past.RemoteBond).Msat())
	}
	// The commitment that holds the next HTLC may be the dearest yet.
	timeout := min(max(bolt3.MaxTimeoutFee(0), (3*rate).Fee(bolt3.TimeoutWeight)), bolt3.MaxTimeoutFee(r.ours))
	next := bondFor(r.burn + min(r.bondedIn.Sat(), maxBonded(s.terms.Local.Reserve)) + punishPrice + timeout + bolt3.Cost(rate, r.outputs+1))
	if s.terms.SharesFee && next > past.LocalBond {
		r.NextBond = next
	}
	if peers := bondFor(bolt3.Cost(rate, r.outputs+1)); !s.terms.Opener && peers > past.RemoteBond {
		r.NextBond = max(r.NextBond, peers)
	}
	if bond := max(past.LocalBond, next); bond > 0 && s.terms.SharesFee {
		r.Send = min(r.Send, r.ours+(stake.LocalDelta-bond).Msat())
	}
}
