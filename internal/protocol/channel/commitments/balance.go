package commitments

import (
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
)

// dipHTLCs is how many HTLCs an opener may be sent while their fee takes it below its reserve.
// Otherwise a splice that raises the reserve could leave it unable ever to receive. A peer that cannot splice may fail the channel for it.
const dipHTLCs = 5

// View is what a commitment holds on the current funding. The balances leave out HTLCs, and come before the fee.
type View struct {
	Ours, Theirs ln.Msat
	Rate         ln.FeeRate

	// These count the HTLC outputs in each side's commitment, and those in ours that mayHaveCrossed.
	localOutputs, remoteOutputs, crossed int
	incoming                             int
	incomingSum                          uint64
	// hasHTLCs is never so for Folded and Paid.
	hasHTLCs bool
}

// Folded holds only what is irrevocable. An HTLC counts for its offerer until its removal is.
func (s *State) Folded() View {
	return View{Ours: s.ours, Theirs: s.funding.Capacity.Msat() - s.ours, Rate: s.rate}
}

// Paid is Folded with every HTLC paid whose preimage we have.
func (s *State) Paid() View {
	v := s.Folded()
	for _, h := range s.htlcs {
		if h.Preimage != nil {
			v.Ours, v.Theirs = v.Ours+h.gain(), v.Theirs-h.gain()
		}
	}
	return v
}

// Newest holds every update.
func (s *State) Newest() View { return s.view(s.next) }

// Standing is Newest with every HTLC paid whose preimage we have. The rest of the capacity is in flight.
func (s *State) Standing() View {
	v := s.Newest()
	for h := range s.InFlight() {
		switch {
		case h.Preimage == nil:
		case h.Incoming:
			v.Ours += h.Amount
		default:
			v.Theirs += h.Amount
		}
	}
	return v
}

func (s *State) view(at cut) View {
	v := s.Folded()
	v.Rate = s.rateAt(at)
	for _, h := range s.htlcs {
		switch {
		case !h.addedBy(at):
			continue
		case h.removedBy(at):
			v.Ours, v.Theirs = v.Ours+h.paid(), v.Theirs-h.paid()
			continue
		case h.Incoming:
			v.Theirs -= h.Amount
			v.incoming++
			v.incomingSum += uint64(h.Amount)
		default:
			v.Ours -= h.Amount
		}
		v.hasHTLCs = true
		if !s.terms.Remote.Trims(h.Amount) {
			v.remoteOutputs++
		}
		if !s.terms.Local.Trims(h.Amount) {
			v.localOutputs++
			if s.mayHaveCrossed(h) {
				v.crossed++
			}
		}
	}
	return v
}

// Room is what is left for one more HTLC, on the tightest funding. It counts every HTLC that is listed
// against the side that offered it, and credits none, so it holds for every commitment that can come next.
type Room struct {
	// Send and Receive are what each side can offer. They may be negative.
	Send, Receive ln.Msat
	// Bondable is the most that we could offer as a bonded HTLC, if the Format has those.
	Bondable ln.Msat
	// PeerCanPay says whether an opening peer can pay the fee for one more output.
	PeerCanPay bool
	// Offered and InFlight are the number and the sum of our HTLCs.
	Offered  int
	InFlight ln.Msat
	// NextBond is about what one more HTLC of ours could raise either side's bond to, or zero if it would raise none.
	NextBond ln.Sat

	ours, theirs ln.Msat
	// bondedIn and bondedOut add up the bonded HTLCs that we have received and offered.
	bondedIn, bondedOut ln.Msat
	// outputs counts those of both sides, and crossed those of ours that mayHaveCrossed.
	outputs, crossed int
	// burn is what all the HTLCs add to that of our commitment.
	burn ln.Sat
}

// Room works at the given fee rate, or at a pending one that is higher. Besides the fundings that are
// listed, it keeps room on any that are only planned. A nil among those is skipped.
func (s *State) Room(rate ln.FeeRate, planned ...*Stake) Room {
	rate = s.orPending(rate)
	all, folded := ln.MaxMoney.Msat(), s.Folded()
	r := Room{Send: all, Receive: all, Bondable: all, PeerCanPay: true, ours: folded.Ours, theirs: folded.Theirs}
	for _, h := range s.htlcs {
		s.count(&r, h)
	}
	for f := range s.fundings {
		s.fit(&r, &f.Stake, rate)
		s.keepBonds(&r, &f.Stake, &f.Past, rate)
	}
	for _, stake := range planned {
		if stake != nil {
			s.fit(&r, stake, rate)
			s.keepBonds(&r, stake, &Past{}, rate)
		}
	}
	return r
}

func (s *State) count(r *Room, h *HTLC) {
	if h.Incoming {
		r.theirs -= h.Amount
	} else {
		r.ours -= h.Amount
		r.Offered++
		r.InFlight += h.Amount
	}
	switch {
	case h.Bonded && h.Incoming:
		r.bondedIn += h.Amount
	case h.Bonded:
		r.bondedOut += h.Amount
	}
	r.burn += h.burn(true)
	if s.terms.HasOutput(h.Amount) {
		r.outputs++
		if s.mayHaveCrossed(h) {
			r.crossed++
		}
	}
}

// fit narrows r to what one funding allows.
func (s *State) fit(r *Room, stake *Stake, rate ln.FeeRate) {
	if s.terms.Profile().Has(ChecksOnlyCurrentReserve) && stake.LocalReserve < s.funding.Stake.LocalReserve {
		held := *stake // Core Lightning holds us to the present reserve on every candidate
		held.LocalReserve = s.funding.Stake.LocalReserve
		stake = &held
	}
	r.fitBonded(stake)
	// The opener keeps enough to take one more HTLC at twice the rate.
	buffer := bolt3.Cost(2*rate, r.outputs+2).Msat()
	send := r.ours + (stake.LocalDelta - stake.LocalReserve).Msat()
	receive := r.theirs + (stake.RemoteDelta - stake.RemoteReserve).Msat()
	if s.terms.Opener {
		send = min(send-buffer, s.spareForCrossing(stake, r, rate))
	} else {
		cost := bolt3.Cost(rate, r.outputs+1).Msat()
		dips := s.terms.Splices && r.outputs < dipHTLCs && receive+stake.RemoteReserve.Msat() >= cost
		r.PeerCanPay = r.PeerCanPay && (receive >= cost || dips) && s.worstShortfall(stake, r) == 0 && !s.outrunsBuffer(r)
		receive -= buffer
	}
	r.Send, r.Receive = min(r.Send, send), min(r.Receive, receive)
}

// PayableRate is the highest fee rate that we, as the opener, have the money for on every funding, with one more HTLC.
// A side that is taking money out must still keep its reserve, and the fee must leave our bond within our balance.
func (s *State) PayableRate(planned ...*Stake) ln.FeeRate {
	r, least, taken := Room{ours: s.ours}, ln.Sat(0), ln.Sat(0)
	for _, h := range s.htlcs {
		s.count(&r, h)
	}
	for f := range s.fundings {
		planned = append(planned, &f.Stake)
	}
	for _, stake := range planned {
		if stake != nil && stake.LocalDelta < 0 {
			least, taken = min(least, stake.LocalDelta-stake.LocalReserve), min(taken, stake.LocalDelta)
		}
	}
	least = min(least, taken+maxBurn-bondStep-r.burn-min(r.bondedIn.Sat(), maxBonded(s.terms.Local.Reserve)))
	return bolt3.RateFor(r.ours.Sat()+least, r.outputs+1)
}

// checkPeerBalance checks that the peer can afford v on every funding, but for what it could not know of.
func (s *State) checkPeerBalance(v View, reserve bool) error {
	left := v.Theirs
	if !s.terms.Opener {
		left -= bolt3.Cost(v.Rate, v.localOutputs-v.crossed).Msat()
	}
	for f := range s.fundings {
		least := ln.Sat(0)
		if reserve && !s.overlooks(f) {
			least = f.Stake.RemoteReserve
		}
		if left+(f.Stake.RemoteDelta-least).Msat() < 0 {
			return errors.New("the peer cannot afford its update")
		}
	}
	return nil
}

// overlooks reports whether the peer may leave a funding out when it checks its reserve, as Core Lightning does its
// candidates. To refuse what it has signed would stop the channel, so PeerSpare holds it to that reserve.
// A peer that has ever offered fixed keys is no Core Lightning.
func (s *State) overlooks(f *Funding) bool {
	return s.terms.Profile().Has(ChecksOnlyCurrentReserve) && s.terms.Format < Fixed && f != s.funding
}

// CheckStake checks a new funding against Newest or Paid: nobody takes more than they have, whoever takes money
// out keeps their reserve and their bond, and the opener can still pay for the commitment. The funding would begin with
// the inherited Past, and market is what a penalty would have to pay.
func (s *State) CheckStake(v View, stake Stake, inherited Past, market ln.FeeRate) error {
	if cost := bolt3.Cost(v.Rate, max(v.localOutputs, v.remoteOutputs)); s.terms.Opener {
		stake.LocalReserve += cost
	} else {
		stake.RemoteReserve += cost
	}
	keeps := func(balance ln.Msat, delta, least ln.Sat) bool {
		return delta >= 0 || balance+(delta-least).Msat() >= 0
	}
	switch ourBond, theirBond := s.firstBonds(v, inherited, market); {
	case !keeps(v.Ours, stake.LocalDelta, stake.LocalReserve):
		return errors.New("the splice would take our balance below its reserve")
	case !keeps(v.Theirs, stake.RemoteDelta, stake.RemoteReserve):
		return errors.New("the splice would take the peer's balance below its reserve")
	case !keeps(v.Ours, stake.LocalDelta, ourBond):
		return fmt.Errorf("the splice would take our balance below its bond of %d sat", ourBond)
	case !keeps(v.Theirs, stake.RemoteDelta, theirBond):
		return fmt.Errorf("the splice would take the peer's balance below its bond of %d sat", theirBond)
	case s.funding.Capacity+stake.LocalDelta+stake.RemoteDelta > ln.MaxMoney:
		return errors.New("the splice would make the channel impossibly large")
	}
	return nil
}
