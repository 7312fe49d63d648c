package commitments

import "harborlane.example/spliced/internal/money/risk"

// PeerRivals appends the worst commitments that the peer has held, one for each funding.
func (s *State) PeerRivals(rivals risk.Rivals) risk.Rivals {
	for f := range s.fundings {
		rivals = append(rivals, risk.Rival{Outputs: f.RemotePeak, Reach: f.RemoteReach, Balance: s.terms.forfeit(s.Folded().Theirs+f.Stake.RemoteDelta.Msat(), &s.terms.Remote)})
	}
	return rivals
}

// OurRivals is the peer's PeerRivals.
func (s *State) OurRivals(rivals risk.Rivals) risk.Rivals {
	for f := range s.fundings {
		rivals = append(rivals, risk.Rival{Outputs: f.LocalPeak, Reach: f.LocalReach, Balance: s.terms.forfeit(s.ours+f.Stake.LocalDelta.Msat(), &s.terms.Local)})
	}
	return rivals
}

// Refused reports whether it is an incoming HTLC that we have failed.
func (h *HTLC) Refused() bool { return h.Incoming && h.removal != notRemoved && h.Preimage == nil }

// DescribeOffer is Describe for an HTLC that we have yet to offer.
func (s *State) DescribeOffer(a *Add) risk.HTLC {
	return risk.HTLC{
		Amount: a.Amount, SuccessFee: a.Fees.Success, TimeoutFee: a.Fees.Timeout, Bonded: a.Bonded,
		Dust: s.terms.IsDust(a.Amount), Output: s.terms.HasOutput(a.Amount),
	}
}

// Describe returns what package risk needs to know of an HTLC.
func (s *State) Describe(h *HTLC) risk.HTLC {
	d := s.DescribeOffer(&h.Add)
	d.Incoming, d.Sound = h.Incoming, h.Sound
	switch {
	case h.Preimage != nil:
		d.State, d.Leaving = risk.Settled, !h.Incoming && h.fulfilled && h.removedBy(s.held.cut)
	case h.Refused():
		d.State = risk.Failed
	case h.Incoming && !s.Committed(h):
		d.State = risk.Arriving
	}
	return d
}

// LetIn reports whether an HTLC is at stake. That leaves out the incoming ones that we have failed, or have yet to admit.
func (s *State) LetIn(h *HTLC) bool { return !h.Refused() && (!h.Incoming || s.Committed(h)) }
