package fees

import (
	"math"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// A commitment with more signatures than fit in a message leaves its smallest HTLCs without their prepaid ones. The
// peer can add as many as we accept at any time, even after it has a preimage. So an end that needs prepaid claims
// has room for only a few payments of its own beside them, or else for no more incoming money than it takes on trust.

// signaturesFor counts those that an HTLC of ours adds to our commitment.
func (r *Rates) signaturesFor(amount ln.Msat, prepaid bool) int {
	switch {
	case r.terms.Local.Trims(amount):
		return 0
	case prepaid:
		return 2
	}
	return 1
}

// crowdsOut reports whether the peer could strip prepaid claims from more than we take on trust, with some more
// signatures of ours, and the incoming HTLCs up to an id.
func (r *Rates) crowdsOut(more int, last uint64) bool {
	room := bolt3.MaxHTLCSigs - 2*int(r.terms.Local.MaxHTLCs) - more
	if !r.NeedsPrepaid() || 2*len(r.commits.HTLCs()) <= room {
		return false
	}
	var incoming ln.Msat
	for _, h := range r.commits.HTLCs() {
		switch {
		case !h.Incoming:
			room -= r.signaturesFor(h.Amount, h.FeeOn(true) > 0)
		case h.ID <= last && !h.Refused():
			incoming += h.Amount
		}
	}
	return room < 0 && incoming > r.host.Limits().MaxSmall.Msat()
}

// CheckSignatures says why we cannot offer an HTLC now.
func (r *Rates) CheckSignatures(add *commitments.Add) *op.Error {
	if more := r.signaturesFor(add.Amount, add.Fees.Timeout > 0); more > 0 && r.crowdsOut(more, math.MaxUint64) {
		return op.Errorf(op.Busy, "channel %v has too many payments in flight both ways", r.host.Alias())
	}
	return nil
}
