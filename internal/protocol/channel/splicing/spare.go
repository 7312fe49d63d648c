package splicing

import (
	"slices"

	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// A peer that does not name a provisional splice-in on reconnecting either lacks it, or is Core Lightning, which keeps it in silence.
// So the negotiation is over, and we never sign that transaction's inputs. It stays only as a spare: one more signature in each of our
// commitments, which a peer that lacks it ignores. A spare is not shown, limits no payment, and gives way to any splice or close.

func (s *standardSplice) spare() *standardCandidate {
	if s == nil {
		return nil
	}
	return s.Spare
}

// servesAsSpare reports whether the peer could be keeping k in silence, and every commitment can exist on it.
func (k *standardCandidate) servesAsSpare() bool {
	return slices.ContainsFunc(k.Tx.Inputs, isPeerCoin) && k.Stake.LocalDelta >= 0 && k.Stake.RemoteDelta >= 0
}

// setAside turns an aborted candidate into the spare.
func (s *standardSplice) setAside(k *standardCandidate) {
	k.Request, s.Spare = 0, k
	s.dropUnsigned(k)
	s.sp.commits.SetSpare(&k.Funding)
}

// decideSpare goes by whether the peer's commitment has a signature for it.
func (s *standardSplice) decideSpare(offered []commitments.Signatures) {
	if k := s.spare(); k != nil && k.among(offered) {
		s.promoteSpare()
	} else {
		s.dropSpare()
	}
}

// promoteSpare makes it an aborted candidate, which a replacement can end, once the peer has shown that it has it.
func (s *standardSplice) promoteSpare() {
	if k := s.spare(); k != nil {
		s.Owed.Join(k.Past)
		s.add(k)
		s.dropSpare()
	}
}

func (s *standardSplice) dropSpare() {
	if k := s.spare(); k != nil {
		s.Owed.Join(k.Past)
		s.Spare = nil
		s.sp.commits.SetSpare(nil)
		s.endIfEmpty()
	}
}
