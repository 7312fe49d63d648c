package splicing

import (
	"errors"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// Core Lightning stores a splice of its own when it sends the last tx_complete. If that message never arrives, it fails the channel
// at our tx_abort, or at a commitment that leaves the splice out. So whenever its next message could complete the transaction, we store
// that as a provisional candidate. Any message of the negotiation drops it. If the connection ends first, the peer's
// channel_reestablish decides what becomes of it.

// provisional returns that candidate, or nil. It is the only one that is Aborted without a commitment of ours.
func (s *standardSplice) provisional() *standardCandidate {
	if k := s.last(); k != nil && k.Aborted && !k.Sent {
		return k
	}
	return nil
}

// bindsPeer reports whether the peer will be unable to drop the transaction once it is complete.
func (n *negotiation) bindsPeer() bool {
	return !n.initiator && n.sp.terms.Profile().Has(commitments.CannotAbortOwnSplice)
}

// refuseEarly gives the reasons for which we would abort k once it is complete, while the peer can still take an abort.
func (s *standardSplice) refuseEarly(n *negotiation, k *standardCandidate) error {
	if n.tooLate(signingTurns + 1) {
		return errTooLate
	}
	if err := s.checkAsParent(k); errors.Is(err, errHoldsUpClose) {
		return err
	}
	return nil
}

// newProvisional returns the transaction so far if it needs storing and we would accept it as complete, and otherwise nil.
func (s *standardSplice) newProvisional(n *negotiation) *standardCandidate {
	if !n.bindsPeer() || n.builder.Done() {
		return nil
	}
	k, err := s.newCandidate(n)
	if err != nil {
		return nil
	}
	k.Aborted = true
	return k
}

func (s *standardSplice) dropProvisional() {
	if k := s.provisional(); k != nil {
		s.dropUnsigned(k)
	}
}

// HearsFirst reports whether our channel_reestablish must wait for the peer's, which HearFirst takes. Core Lightning never signs
// a transaction that only it names in next_funding, and can fail the channel for one that only we name.
func (sp *Splicer) HearsFirst() bool { return as[*standardSplice](sp).provisional() != nil }

// HearFirst makes a provisional candidate an ordinary one if the peer names it. The peer names none that lacks
// signatures for its coins, so one with such coins becomes the spare.
func (sp *Splicer) HearFirst(m *lnwire.ChannelReestablish) {
	s := as[*standardSplice](sp)
	k := s.provisional()
	if k == nil {
		return
	}
	named := m.NextFunding != nil && m.NextFunding.TxID == k.OutPoint.Hash
	wanted := named && s.checkAsParent(k) == nil || !named && k.servesAsSpare()
	if !wanted || s.Given.admit(k.OutPoint.Hash, k.Stake.LocalDelta) != nil {
		s.dropUnsigned(k)
		return
	}
	// From here it is like a candidate whose commitment_signed was lost with the connection.
	sp.commits.SignFirst(&k.Funding)
	if named {
		k.Aborted = false
	} else {
		s.setAside(k)
	}
}
