package commitments

import (
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
)

// The payee of a bonded HTLC could take it from a revoked commitment, and would forfeit its balance for that. A side
// that has its reserve can never spend it, so bonded HTLCs are kept to a part of that reserve. Only their offerer has
// anything to lose, so it alone decides, and the two ends have nothing to disagree about. See journal/htlc-signatures.md.

// maxBonded is the most that bonded HTLCs toward a side with that reserve may add up to. A cheat still forfeits the rest.
func maxBonded(reserve ln.Sat) ln.Sat { return reserve / 2 }

// Bonds reports whether a channel can have bonded HTLCs. No splice may then lower a reserve.
func (f Format) Bonds() bool { return f >= Fixed }

// Unpunished is the most that a side could keep of a revoked commitment.
func (t *Terms) Unpunished(side *Side) ln.Sat {
	if !t.Format.Bonds() {
		return 0
	}
	return maxBonded(side.Reserve)
}

// forfeit is what a side with that balance surely loses if it publishes a revoked commitment.
func (t *Terms) forfeit(balance ln.Msat, side *Side) ln.Msat {
	return risk.Forfeit(balance, t.Unpunished(side))
}

// fitBonded narrows r.Bondable to what one funding allows. r.theirs lacks all that the peer has offered, and has no
// credit for what it has been offered.
func (r *Room) fitBonded(stake *Stake) {
	most := maxBonded(stake.RemoteReserve).Msat()
	if r.theirs+stake.RemoteDelta.Msat() < stake.RemoteReserve.Msat() {
		most = 0
	}
	r.Bondable = min(r.Bondable, most-r.bondedOut)
}

// checkBonded needs no limit on the sum, since a bonded HTLC is never worse for its receiver.
func (t *Terms) checkBonded(a *Add) error {
	if a.Bonded && (!t.Format.Bonds() || !a.Windowed || a.Fees.Success != 0) {
		return errors.New("a bonded HTLC needs fixed keys and a claim window, and has no prepaid claim")
	}
	return nil
}
