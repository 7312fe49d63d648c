package fees

import (
	"cmp"
	"math"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// A commitment with more signatures than fit in a message leaves its smallest HTLCs without their prepaid ones. The
// peer can use its whole allowance at any time, even after it has a preimage. So an end that needs prepaid claims
// has only what that leaves for its own payments, or else takes no more incoming money than it does on trust.

// halfAllowance leaves half of the signatures for our own payments. A channel gets it once those have run out of room.
const halfAllowance = bolt3.MaxHTLCSigs / 4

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

// ownSignatures counts those of all our HTLCs.
func (r *Rates) ownSignatures() (n int) {
	for _, h := range r.commits.HTLCs() {
		if !h.Incoming {
			n += r.signaturesFor(h.Amount, h.FeeOn(true) > 0)
		}
	}
	return n
}

// crowdsOut reports whether the peer could strip prepaid claims from more than we take on trust, with some more
// signatures of ours, and the incoming HTLCs up to an id.
func (r *Rates) crowdsOut(more int, last uint64) bool {
	theirs := min(r.terms.Local.MaxHTLCs, max(cmp.Or(r.Allowed, MaxHTLCs), fewOutputs)) // as CheckOutputs enforces
	room := bolt3.MaxHTLCSigs - 2*int(theirs) - more
	if !r.NeedsPrepaid() || 2*len(r.commits.HTLCs()) <= room || r.ownSignatures() <= room {
		return false
	}
	var incoming ln.Msat
	for _, h := range r.commits.HTLCs() {
		if h.Incoming && h.ID <= last && !h.Refused() {
			incoming += h.Amount
		}
	}
	return incoming > r.host.Limits().MaxSmall.Msat()
}

// withinSignatures bounds the next allowance. A rise must not take back the room that our own HTLCs are using.
func (a *Allowance) withinSignatures(given, next uint16) uint16 {
	if !a.rates.NeedsPrepaid() {
		return next
	}
	a.twoWay = a.twoWay || a.rates.crowdsOut(2, math.MaxUint64)
	if a.twoWay {
		next = min(next, halfAllowance)
	}
	if next <= given {
		return next
	}
	return min(next, max(given, uint16((bolt3.MaxHTLCSigs-a.rates.ownSignatures())/2)))
}

// CheckSignatures says why we cannot offer an HTLC now.
func (r *Rates) CheckSignatures(add *commitments.Add) *op.Error {
	if more := r.signaturesFor(add.Amount, add.Fees.Timeout > 0); more > 0 && r.crowdsOut(more, math.MaxUint64) {
		return op.Errorf(op.Busy, "channel %v has too many payments in flight both ways", r.host.Alias())
	}
	return nil
}
