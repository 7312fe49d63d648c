package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// SignedCommitment is what it takes to spend the HTLCs of a commitment of ours.
type SignedCommitment struct {
	// HTLCs has those that are dust too.
	HTLCs []NumberedHTLC `cbor:"1,keyasint"`
	// Sigs are the peer's, in the order of the outputs.
	Sigs []curve.Signature `cbor:"2,keyasint"`
}

// NumberedHTLC is an HTLC of a SignedCommitment.
type NumberedHTLC struct {
	ID    uint64     `cbor:"1,keyasint"`
	Terms bolt3.HTLC `cbor:"2,keyasint"`
}

// Equal reports whether two are the same.
func (k *SignedCommitment) Equal(other *SignedCommitment) bool {
	return slices.Equal(k.HTLCs, other.HTLCs) && slices.Equal(k.Sigs, other.Sigs)
}

// RecallSigned takes one that a lost state has left with the peer. It is stored, since the peer may leave before the close is mined.
func (c *Monitor) RecallSigned(k *SignedCommitment) {
	if !k.Equal(&c.state.RecalledSigned) {
		c.state.RecalledSigned, c.tried = *k, false
	}
}

// placeRecalled tries that on an Unread commitment. If it is of another, no signature verifies.
func (c *Monitor) placeRecalled() {
	k := &c.state.RecalledSigned
	if !c.state.Unread.Ours || c.snap.Them.HTLC == (curve.Point{}) {
		return
	}
	var all []Cosigned
	htlcs, sigs := slices.Clone(k.HTLCs), k.Sigs
	for i := 0; i < len(c.state.Outputs) && len(sigs) > 0; i++ {
		o := &c.state.Outputs[i]
		if at := c.firstFitting(htlcs, o); at >= 0 {
			all = append(all, Cosigned{Output: o.OutPoint, ID: htlcs[at].ID, Terms: htlcs[at].Terms, Signature: sigs[0]})
			htlcs, sigs = slices.Delete(htlcs, at, at+1), sigs[1:]
		}
	}
	c.TakeCosigned(all)
}

// firstFitting returns -1 if none has the output's script and amount. BOLT 3 puts equal outputs in the order of their expiries.
func (c *Monitor) firstFitting(htlcs []NumberedHTLC, o *output) int {
	first := -1
	for i, h := range htlcs {
		if h.Terms.Amount.Sat() == o.Amount && (first < 0 || h.Terms.Expiry < htlcs[first].Terms.Expiry) && c.keyFor(o, h.Terms) {
			first = i
		}
	}
	return first
}
