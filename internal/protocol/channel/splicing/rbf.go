package splicing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/splice"
)

// bump is an operator's order to replace the open standard splice. It lasts as long as the connection.
type bump struct {
	rate ln.FeeRate
	// limit is for a replacement that holds no request of ours, since one has its own.
	limit ln.Sat
	// named says that the operator gave it, so that it holds for our request too. replaced is that request's limit from before we signed.
	named    bool
	replaced ln.Sat
	tries    int
	// ordered says that a caller waits for its end.
	ordered bool
	// clears says that no operator has ordered it: it is to end a withdrawn candidate.
	clears bool
}

// outrun reports whether the peer has made a candidate that the order does not replace.
func (b *bump) outrun(last *standardCandidate) bool {
	if b.clears {
		return !last.Withdrawn
	}
	return b.rate < splice.ReplacingFeeRate(last.Tx.FeeRate)
}

// Bump orders a replacement, and Bumped follows. It returns done if one at that rate is signed already.
func (sp *Splicer) Bump(rate ln.FeeRate, feeLimit ln.Sat) (done bool, err *op.Error) {
	s := as[*standardSplice](sp)
	last := s.last()
	switch {
	case last == nil || !sp.host.Condition().Active:
		return false, op.Errorf(op.Conflict, "channel %v has no standard splice open", sp.host.Alias())
	case last.Tx.FeeRate == rate && last.Phase == inputsComplete:
		return true, nil
	case s.bump != nil && s.bump.rate == rate:
		return false, nil
	case last.Tx.FeeRate == rate && !last.Aborted:
		return false, errUnfinished()
	case s.bump != nil || s.unfinished() != nil:
		return false, op.Errorf(op.Busy, "the splice of channel %v is being signed", sp.host.Alias())
	case !sp.host.Online():
		return false, op.Errorf(op.PeerOffline, "channel %v is not online", sp.host.Alias())
	}
	if err := sp.checkLink(); err != nil {
		return false, err
	}
	if least := splice.ReplacingFeeRate(last.Tx.FeeRate); rate < least {
		return false, op.BadField("fee_rate_sat_per_vbyte", "a replacement must pay at least %.2f sat/vB", least.SatPerVByte()+0.005)
	}
	limit := cmp.Or(feeLimit, s.defaultLimit())
	if last.Withdrawn && !sp.Request.carried() && sp.lacksFeeAt(rate) {
		sp.coinBringer(fmt.Sprintf("replace %v, %d", last.OutPoint.Hash, sp.host.Serial()), limit).bringCoin()
	}
	s.bump = &bump{rate: rate, limit: limit, named: feeLimit != 0, ordered: true}
	return false, nil
}

// underBump lends a request the terms of our own replacement, which must not outlast its refusal or serve the peer's.
// To bump a splice that has gone ahead despite a cancel is to take the cancel back.
func (s *standardSplice) underBump(r *request) (restore func()) {
	if r == nil || !s.bumping() {
		return func() {}
	}
	limit, cancelling := r.FeeLimit, r.Cancelling
	if s.bump.named {
		r.FeeLimit = s.bump.limit
	}
	if !s.bump.clears && s.goesAhead(r) {
		r.Cancelling = false
	}
	return func() { r.FeeLimit, r.Cancelling = limit, cancelling }
}

// goesAhead reports whether we have signed a candidate for the request, and no block has a conflict with that.
func (s *standardSplice) goesAhead(r *request) bool {
	return slices.ContainsFunc(s.Candidates, func(k *standardCandidate) bool {
		return k.Request == r.ID && k.Phase != inputsUnsigned && k.fate(s.sp.node).ConflictAt == 0
	})
}

// adoptBump gives a request the terms of the replacement that we are signing for it.
func (s *standardSplice) adoptBump(n *negotiation) {
	r := s.sp.Request
	if !n.initiator || !s.bumping() || r == nil || r.ID != n.request {
		return
	}
	r.Cancelling = false
	if s.bump.named {
		s.bump.replaced, r.FeeLimit = cmp.Or(s.bump.replaced, r.FeeLimit), s.bump.limit
	}
}

// defaultLimit is that of a request which moves as much as the open splice does.
func (s *standardSplice) defaultLimit() ln.Sat {
	moved := s.last().Stake
	if s.last().unvouched() {
		moved.RemoteDelta = 0 // its coins may not exist
	}
	return op.DefaultChainFeeLimit(max(moved.LocalDelta, -moved.LocalDelta, moved.RemoteDelta, -moved.RemoteDelta, splice.MinOutput))
}

// checkKept refuses a bump that would only cancel the peer's sound splice, at our cost. Core Lightning puts nothing
// into a replacement that it has not proposed. delta is what the peer puts into this one.
func (s *standardSplice) checkKept(delta ln.Sat) error {
	sp, last := s.sp, s.last()
	sound := last.Phase == inputsComplete && !last.Aborted && !last.Withdrawn && !last.unvouched() && last.fate(sp.node).ConflictAt == 0
	dropped := sp.terms.Profile().Has(commitments.DropsItsPartOnRBF) && delta == 0 && last.Stake.RemoteDelta != 0
	if dropped && sound && s.negotiation.request == 0 && !sp.host.Condition().Closing {
		return errors.New("the peer leaves its part out, which would cancel the splice; bump it from the peer's end")
	}
	return nil
}

// errUnfinished is for a replacement that we have begun to sign, and so must finish if the peer does.
func errUnfinished() *op.Error {
	return op.Errorf(op.NoAnswer, "the replacement is partly signed, and may still be made; repeat the call to find out")
}

func (s *standardSplice) bumping() bool { return s != nil && s.bump != nil }

func (s *standardSplice) endBump(err *op.Error) {
	if s.bump != nil {
		if err != nil && err.Code.Retryable() && s.unfinished() != nil {
			err = errUnfinished()
		}
		if k := s.last(); err != nil && err.Code == op.Rejected && s.bump.clears && k != nil && k.Withdrawn {
			s.notCleared(err.Message)
		}
		if r := s.sp.Request; err != nil && err.Code != op.NoAnswer && s.bump.replaced != 0 && r != nil {
			r.FeeLimit = s.bump.replaced
		}
		s.bump = nil
		s.sp.host.Raise(&events.Bumped{Err: err})
	}
}
