package commitments

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Settled is the output of an incoming HTLC whose preimage we have, in one unrevoked commitment on one funding.
type Settled struct {
	// ID is the HTLC's.
	ID         uint64
	Commitment chainhash.Hash
	Index      uint32
	Terms      bolt3.HTLC
	Preimage   ln.Preimage
	// Revealed says that the peer has been sent that.
	Revealed bool
	// Ours says whose commitment it is, and Point is its per-commitment point.
	Ours  bool
	Point curve.Point
	// PrepaidSig is the peer's signature for its prepaid transaction, or nil.
	PrepaidSig *curve.Signature
}

// OutPoint is where the output is.
func (s *Settled) OutPoint() wire.OutPoint { return wire.OutPoint{Hash: s.Commitment, Index: s.Index} }

// SettledOutputs lists them for every commitment that either side could publish.
func (s *State) SettledOutputs() []Settled {
	s.derivePoints()
	all := append(s.settledIn(true, s.held, s.local.current), s.settledIn(false, s.acked, s.remote.current)...)
	if s.AwaitsRevocation() {
		all = append(all, s.settledIn(false, s.latest, s.remote.next)...)
	}
	return all
}

func (s *State) settledIn(local bool, at commitment, point curve.Point) (all []Settled) {
	d := s.draft(func(f *Funding) bool { return local && s.SignedOn(f) || !local && f.Sent })
	defer d.release()
	template := s.template(d, local, at, point)
	var listed []*HTLC // as in d.htlcs
	for _, h := range s.htlcs {
		if s.hasOutputIn(h, local, at) {
			listed = append(listed, h)
		}
	}
	for i, f := range d.fundings {
		tx, outputs := template.Unsigned(d.on[i])
		id := tx.TxHash()
		for _, out := range outputs {
			h := listed[out.HTLC]
			if !h.Incoming || h.Preimage == nil {
				continue
			}
			one := Settled{ID: h.ID, Commitment: id, Index: out.Output, Terms: d.htlcs[out.HTLC], Preimage: *h.Preimage, Revealed: h.RemovalSent(), Ours: local, Point: point}
			if local && out.PrepaidSig != 0 {
				one.PrepaidSig = &s.SigsOn(f).HTLCs[out.PrepaidSig]
			}
			all = append(all, one)
		}
	}
	return all
}

// AckedBalance is ours in the peer's oldest unrevoked commitment. When it rises, the peer has revoked one that it would prefer.
func (s *State) AckedBalance() ln.Msat { return s.view(s.acked.cut).Ours }

// ProvesLoss reports whether secrets from a third party show that the peer has revoked a commitment unknown to us.
// The revocation that we await does not: a tower may hear of it before our vault does, and the peer will send it again.
func (s *State) ProvesLoss(newer *bolt3.Revocations) bool {
	if s.AwaitsRevocation() && newer.Count() == s.acked.number+1 {
		return false
	}
	secret, ok := newer.Secret(s.acked.number)
	return ok && newer.Extends(&s.revocations) && bolt3.SchemeOf(s.remote.current).Point(secret) == s.remote.current
}
