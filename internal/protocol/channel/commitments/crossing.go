package commitments

import (
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
)

// The opener can spend down to its reserve while the other side's HTLCs, whose fee it also pays, are
// on their way. Neither end can take back what it has signed, so a commitment that one of them refuses
// stops the channel for good. These rules keep every commitment that can come about one that relays.
// We never offer more than the opener could pay for. A peer with SharesFee may, and its own balance then makes up the rest.
// See journal/crossing-updates.md.

// spareForCrossing is the most that an opener may offer, on one funding, to a peer that neither shares
// the fee nor holds back: it keeps the fee for every HTLC that the peer could add.
// Other implementations need that at the agreed rate, and above the reserve.
func (s *State) spareForCrossing(stake *Stake, r *Room, rate ln.FeeRate) ln.Msat {
	if s.terms.SharesFee {
		return ln.MaxMoney.Msat()
	}
	local := &s.terms.Local
	peerCanSpend := s.Folded().Theirs + r.InFlight + (stake.RemoteDelta - stake.RemoteReserve).Msat()
	theirs := int(min(max(0, peerCanSpend.Sat()/local.DustLimit), ln.Sat(local.MaxHTLCs)))
	spare := r.ours + (stake.LocalDelta - stake.LocalReserve).Msat()
	return spare - bolt3.Cost(rate, r.Offered+1+theirs).Msat()
}

// bufferHTLCs is how many outputs the buffer pays for that BOLT 2 has an opener keep: a second commitment, with one HTLC more.
const bufferHTLCs = int(bolt3.CommitmentWeight/bolt3.FundingOutputWeight) + 2

// outrunsBuffer reports whether one more HTLC of ours could take such an opener below its reserve, if it spends all that it may meanwhile.
func (s *State) outrunsBuffer(r *Room) bool {
	return s.terms.Profile().Has(StrictReserve) && r.crossed >= bufferHTLCs
}

// worstShortfall is what an opening peer could lack, on one funding, if we offer one more HTLC while
// it spends all that it may.
func (s *State) worstShortfall(stake *Stake, r *Room) ln.Sat {
	return max(bolt3.Shortfall(stake.RemoteReserve+bolt3.Cost(s.LowestRate(), 0), r.crossed+1), bolt3.Shortfall(r.theirs.Sat()+stake.RemoteDelta, r.outputs+1))
}

// mayHaveCrossed reports whether the peer may have sent its latest updates before it saw this HTLC of ours.
// Its revocation does not rule that out, since after a reconnection it repeats them in another order.
func (s *State) mayHaveCrossed(h *HTLC) bool { return !h.Incoming && !h.addedBy(s.held.cut) }

// checkRelays checks that our commitment v would relay on each funding: it pays enough, and has an output.
func (s *State) checkRelays(v View, fundings []*Funding) error {
	for _, f := range fundings {
		opener, other := v.Theirs.Sat()+f.Stake.RemoteDelta, v.Ours.Sat()+f.Stake.LocalDelta
		if s.terms.Opener {
			opener, other = other, opener
		}
		if missing := bolt3.Shortfall(opener, v.localOutputs); missing > 0 && (!s.terms.SharesFee || missing > other) {
			return errors.New("the opener has too little left for a commitment that relays")
		}
		if v.localOutputs == 0 && max(opener-bolt3.Cost(v.Rate, 0), other) < s.terms.Local.DustLimit {
			return errors.New("the commitment would have no output")
		}
	}
	return nil
}
