package commitments

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Stake is how a funding differs from the current one in who owns what.
type Stake struct {
	LocalDelta  ln.Sat `cbor:"1,keyasint"`
	RemoteDelta ln.Sat `cbor:"2,keyasint"`
	// What each side must keep.
	LocalReserve  ln.Sat `cbor:"3,keyasint"`
	RemoteReserve ln.Sat `cbor:"4,keyasint"`
}

// Funding is an output that commitments spend. A State knows it by its address.
type Funding struct {
	OutPoint  wire.OutPoint `cbor:"1,keyasint"`
	Capacity  ln.Sat        `cbor:"2,keyasint"`
	Stake     Stake         `cbor:"3,keyasint"`
	KeyIndex  uint64        `cbor:"4,keyasint"`
	LocalKey  curve.Point   `cbor:"5,keyasint"`
	RemoteKey curve.Point   `cbor:"6,keyasint"`
	// Sent and Got say that a first commitment signature has gone each way. The State sets them.
	Sent bool `cbor:"7,keyasint,omitzero"`
	Got  bool `cbor:"8,keyasint,omitzero"`
	// The State sets this too.
	Past `cbor:"9,keyasint"`

	waived bool
	secret curve.Scalar
	memo   bolt3.FundingMemo
}

// FundingKey returns the secret of a funding's LocalKey.
func (s *State) FundingKey(f *Funding) curve.Scalar {
	if f.secret == (curve.Scalar{}) {
		f.secret = s.host.FundingKey(f.KeyIndex)
	}
	return f.secret
}

// AddCandidate lists a funding that may replace the current one.
func (s *State) AddCandidate(f *Funding) { s.candidates = append(s.candidates, f) }

// SetSpare names a funding that we sign for as for a candidate, but which payments need not fit. So it must take nothing
// from either balance. It ends with a Lock, or with a call that names nil.
func (s *State) SetSpare(f *Funding) { s.spare = f }

// SignFirst signs the peer's latest commitment on a funding, as we will each later one.
func (s *State) SignFirst(f *Funding) bolt3.Sigs {
	f.Sent = true
	var sigs bolt3.Sigs
	s.sign(func(other *Funding) bool { return other == f }, func(_, _ int, _ chainhash.Hash, htlcs []curve.Signature) *curve.Signature {
		sigs.HTLCs = htlcs
		return &sigs.Commit
	})
	s.host.Curve().Wait()
	return sigs
}

// AcceptFirst checks and keeps the peer's signatures on a funding for the commitment that we hold. The
// peer must then sign each later one on it too.
func (s *State) AcceptFirst(f *Funding, sigs bolt3.Sigs) error {
	s.derivePoints()
	d := s.draft(func(other *Funding) bool { return other == f })
	defer d.release()
	d.sigs = append(d.sigs, sigs)
	if err := s.template(d, true, s.held, s.local.current).Verify(s.host.Curve(), d.on, d.sigs); err != nil {
		return err
	}
	f.Got = true
	s.raiseBonds(true, s.held.cut, d.fundings)
	s.addSigs(Signatures{TxID: f.OutPoint.Hash, Sigs: sigs})
	return nil
}

// Waive stops requiring the peer's signatures on a candidate that can no longer confirm. It is not stored.
func (s *State) Waive(f *Funding) { f.waived = true }

// Require undoes Waive.
func (s *State) Require(f *Funding) { f.waived = false }

// Drop forgets a candidate, or a funding that Lock has replaced, and the peer's signatures on it.
func (s *State) Drop(f *Funding) {
	s.candidates = slices.DeleteFunc(s.candidates, func(other *Funding) bool { return other == f })
	s.dropSigs(func(got Signatures) bool { return got.TxID == f.OutPoint.Hash })
}

func (s *State) addSigs(got Signatures) {
	if s.sigs == nil {
		s.sigs = s.room.sigs[:0]
	}
	s.sigs = append(s.sigs, got)
	s.sigFundings++
}

func (s *State) dropSigs(match func(Signatures) bool) {
	before := len(s.sigs)
	s.sigs = slices.DeleteFunc(s.sigs, match)
	s.sigFundings += uint64(before - len(s.sigs))
}

// Lock makes a candidate the funding, moves its deltas into the balances, and drops the other candidates.
// The signatures on the old funding stay until the next commitment, in case a deep reorg brings it back.
func (s *State) Lock(f *Funding) {
	for _, other := range slices.Clone(s.candidates) {
		if other != f {
			s.Drop(other)
		}
	}
	s.ours += f.Stake.LocalDelta.Msat()
	f.Stake.LocalDelta, f.Stake.RemoteDelta = 0, 0
	s.funding, s.candidates, s.spare = f, nil, nil
}

// SigsOn returns the peer's signatures for our commitment on a funding, or nil.
func (s *State) SigsOn(f *Funding) *bolt3.Sigs {
	if sigs := findSigs(s.sigs, f); sigs != nil {
		return new(*sigs)
	}
	return nil
}

// SignedOn reports whether SigsOn has any.
func (s *State) SignedOn(f *Funding) bool { return findSigs(s.sigs, f) != nil }

// fundings visits the current funding, then the candidates.
func (s *State) fundings(yield func(*Funding) bool) {
	if !yield(s.funding) {
		return
	}
	for _, f := range s.candidates {
		if !yield(f) {
			return
		}
	}
}
