package commitments

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
)

// maxFeeUpdates bounds those that are not yet irrevocable.
const maxFeeUpdates = 32

// AddHTLC logs an HTLC of ours. The caller has checked that it fits the Room.
func (s *State) AddHTLC(a Add, origin []byte) *HTLC {
	h := &HTLC{Add: a, ID: s.nextIDs.own, Origin: origin, addSeq: s.next.own, since: s.latest.number + 1}
	s.list(h)
	s.nextIDs.own++
	s.next.own++
	return h
}

// ReceiveAdd logs an HTLC of the peer's, and keeps its onion. After an error from it, or from any other
// method that takes the peer's word, the caller must Rewind.
func (s *State) ReceiveAdd(id uint64, a Add) error {
	switch {
	case id != s.nextIDs.peer:
		return fmt.Errorf("HTLC id %d, expected %d", id, s.nextIDs.peer)
	case a.Amount < max(1, s.terms.Local.MinHTLC):
		return errors.New("HTLC below our minimum")
	}
	if err := s.terms.checkBonded(&a); err != nil {
		return err
	}
	s.list(&HTLC{Add: a, ID: id, Incoming: true, addSeq: s.next.peer, since: s.latest.number + 1})
	s.nextIDs.peer++
	s.next.peer++
	v := s.view(s.nextHeld())
	if v.incoming > int(s.terms.Local.MaxHTLCs) || v.incomingSum > s.terms.Local.MaxInFlight {
		return errors.New("more HTLCs in flight than we accept")
	}
	return s.checkPeerBalance(v, true)
}

// Resolve decides how a committed incoming HTLC ends, and reports whether that is news. A preimage, which
// the caller has checked, wins over a failure that has not been sent yet. LogRemovals sends it.
func (s *State) Resolve(h *HTLC, o htlc.Outcome) bool {
	if h.removal == logged || h.removal == decided && (o.Preimage == nil || h.fulfilled) {
		return false
	}
	h.setOutcome(decided, o)
	h.Preimage = o.Preimage
	return true
}

// LogRemovals logs the removals that are decided, and passes each to send.
func (s *State) LogRemovals(send func(*HTLC)) { s.LogRemovalsIf(nil, send) }

// LogRemovalsIf leaves out those that allow refuses, if that is set.
func (s *State) LogRemovalsIf(allow func(*HTLC) bool, send func(*HTLC)) {
	for _, h := range s.htlcs {
		if h.removal == decided && (h.fulfilled || !h.Delayed) && (allow == nil || allow(h)) {
			h.removal, h.removeSeq = logged, s.next.own
			s.next.own++
			send(h)
		}
	}
}

// ReceiveRemoval logs the peer's removal of an HTLC of ours. The caller has checked any preimage.
func (s *State) ReceiveRemoval(h *HTLC, o htlc.Outcome) error {
	if h.removal != notRemoved || !h.addedBy(s.held.cut) {
		return fmt.Errorf("removal of HTLC %d, which is not committed", h.ID)
	}
	h.setOutcome(logged, o)
	h.removeSeq = s.next.peer
	s.next.peer++
	return nil
}

// SetRate logs a fee update of ours. Only the opener may.
func (s *State) SetRate(rate ln.FeeRate) {
	s.fees = append(s.fees, feeUpdate{seq: s.next.own, rate: rate})
	s.next.own++
}

// ReceiveRate logs the peer's fee update, whose size the caller has judged.
func (s *State) ReceiveRate(rate ln.FeeRate) error {
	switch {
	case s.terms.Opener:
		return errors.New("update_fee from the side that does not pay")
	case len(s.fees) >= maxFeeUpdates:
		return errors.New("too many fee updates")
	}
	before := s.NewestRate()
	s.fees = append(s.fees, feeUpdate{seq: s.next.peer, rate: rate})
	s.next.peer++
	if rate <= before {
		return nil
	}
	return cmp.Or(s.checkPeerBalance(s.view(s.nextHeld()), false), s.checkRaisedBond(s.nextHeld()))
}

// Rate is the fee rate that is irrevocable.
func (s *State) Rate() ln.FeeRate { return s.rate }

// HeldRate is the fee rate of our commitment.
func (s *State) HeldRate() ln.FeeRate { return s.rateAt(s.held.cut) }

// NewestRate is that of the last fee update.
func (s *State) NewestRate() ln.FeeRate { return s.rateAt(s.next) }

// HighestRate is the highest that a commitment which is unrevoked, or could come next, may have.
func (s *State) HighestRate() ln.FeeRate { return s.orPending(s.rate) }

// LowestRate is the lowest that such a commitment may have.
func (s *State) LowestRate() ln.FeeRate {
	rate := s.rate
	for _, fee := range s.fees {
		rate = min(rate, fee.rate)
	}
	return rate
}

func (s *State) orPending(rate ln.FeeRate) ln.FeeRate {
	for _, fee := range s.fees {
		rate = max(rate, fee.rate)
	}
	return rate
}

// RateMoving reports whether a fee update has yet to become irrevocable.
func (s *State) RateMoving() bool { return len(s.fees) > 0 }

// HasSignedOffer reports whether we have signed an HTLC of ours that is still listed.
func (s *State) HasSignedOffer() bool {
	return slices.ContainsFunc(s.htlcs, func(h *HTLC) bool { return !h.Incoming && h.addedBy(s.latest.cut) })
}

// HasUnackedOffer reports whether we have offered an HTLC that the peer has yet to revoke for.
func (s *State) HasUnackedOffer() bool {
	return slices.ContainsFunc(s.htlcs, func(h *HTLC) bool { return !h.Incoming && !h.addedBy(s.acked.cut) })
}

// Offered counts the HTLCs that both ends have ever offered.
func (s *State) Offered() uint64 { return s.nextIDs.own + s.nextIDs.peer }

// UnsignedOffers counts our HTLCs that no signature covers yet.
func (s *State) UnsignedOffers() int { return int(s.nextIDs.own - s.signedIDs.own) }

// NextOutgoing is the id of our next HTLC.
func (s *State) NextOutgoing() uint64 { return s.nextIDs.own }

// NextIncoming is the id of the peer's next HTLC.
func (s *State) NextIncoming() uint64 { return s.nextIDs.peer }

// HasUnsignedOffer reports whether an HTLC of ours waits for our signature.
func (s *State) HasUnsignedOffer() bool { return s.nextIDs.own != s.signedIDs.own }

// MayClaim reports whether our commitment holds an incoming HTLC that the next one will hold too.
func (s *State) MayClaim() bool {
	return slices.ContainsFunc(s.htlcs, func(h *HTLC) bool { return h.Incoming && h.addedBy(s.held.cut) && !h.removedBy(s.nextHeld()) })
}

// feesBy lists the fee updates that come before a cut.
func (s *State) feesBy(at cut) []feeUpdate {
	end := at.peer
	if s.terms.Opener {
		end = at.own
	}
	n := 0
	for n < len(s.fees) && s.fees[n].seq < end {
		n++
	}
	return s.fees[:n]
}

func (s *State) rateAt(at cut) ln.FeeRate {
	if fees := s.feesBy(at); len(fees) > 0 {
		return fees[len(fees)-1].rate
	}
	return s.rate
}

// Update is one of ours: the addition of an outgoing HTLC, the removal of an incoming one, or else a fee rate.
type Update struct {
	HTLC *HTLC
	Rate ln.FeeRate
	seq  uint64
}

// Unacknowledged lists, in order, the updates of ours that only our last signature covers.
func (s *State) Unacknowledged() (updates []Update) {
	from, to := s.acked.cut, s.latest.cut
	for _, h := range s.htlcs {
		switch {
		case !h.Incoming && h.addedBy(to) && !h.addedBy(from):
			updates = append(updates, Update{HTLC: h, seq: h.addSeq})
		case h.Incoming && h.removedBy(to) && !h.removedBy(from):
			updates = append(updates, Update{HTLC: h, seq: h.removeSeq})
		}
	}
	if s.terms.Opener {
		for _, fee := range s.feesBy(to)[len(s.feesBy(from)):] {
			updates = append(updates, Update{Rate: fee.rate, seq: fee.seq})
		}
	}
	slices.SortFunc(updates, func(a, b Update) int { return cmp.Compare(a.seq, b.seq) })
	return updates
}

// Rewind takes back the updates that no signature covers. Our removals stay decided.
func (s *State) Rewind() {
	signed := s.signed()
	s.next, s.nextIDs, s.fees = signed, s.signedIDs, s.feesBy(signed)
	for _, h := range s.htlcs {
		if !h.addedBy(signed) && !h.Incoming {
			s.host.Withdrawn(h)
		}
	}
	s.rewindRemovals()
	s.erase(func(h *HTLC) bool { return !h.addedBy(signed) })
}

func (s *State) rewindRemovals() {
	signed := s.signed()
	for _, h := range s.htlcs {
		switch {
		case h.removal != logged || h.removedBy(signed):
		case h.Incoming:
			h.removal, h.removeSeq = decided, 0
		default:
			h.setOutcome(notRemoved, htlc.Outcome{})
			h.removeSeq = 0
		}
	}
}
