package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/risk"
)

// A peer can choose many amounts that the least rise in fees makes not WorthClaiming. Left alone they would all be its
// own. So once they pile up to more than MaxSmall, each is claimed for as long as it pays for that at all.

// undecided reports whether the HTLC at an index of the snapshot may be ours if we claim it in time, and is else the peer's.
func (t *pass) undecided(index int) bool {
	return !t.peersOwn(index) && !t.isDust(&t.snap.HTLCs[index])
}

// peersOwn reports whether the peer has a right to an HTLC. It may have the other end of one that is held,
// and show the preimage only once a close is too dear.
func (t *pass) peersOwn(index int) bool {
	h, paid := &t.snap.HTLCs[index], t.state.HTLCs[index].Preimage != nil
	if h.Offered {
		return paid
	}
	_, held := slices.BinarySearch(t.Held, h.ID)
	return !paid && !held
}

func (t *pass) marginal(index int) bool {
	h := &t.snap.HTLCs[index]
	return !h.Own && t.undecided(index) && risk.Marginal(h.Amount, h.Offered, t.FeeRate)
}

// piledUp reports whether an HTLC may pay all of itself to be claimed.
func (t *pass) piledUp(index int) bool {
	if index == noHTLC || !t.marginal(index) {
		return false
	}
	var pile ln.Msat
	for i := range t.snap.HTLCs {
		if t.marginal(i) {
			pile += t.snap.HTLCs[i].Amount
		}
		if pile > risk.Default.MaxSmall.Msat() {
			return true
		}
	}
	return false
}

// worthSpending is worth for an output that may be piledUp.
func (t *pass) worthSpending(s spend) bool { return t.worth(s.Amount, s.Weight()) || t.piledUp(s.HTLC) }

// addSpend counts what a claim recovers. The other half of one that is piledUp only keeps up with the market.
func (t *pass) addSpend(q *quote, s spend) {
	q.add(s.Amount, s.Deadline, t.Height)
	q.cushion += t.cushion(s)
	q.credit += t.spendCredit(s)
	if t.piledUp(s.HTLC) {
		q.limit += s.Amount - feebump.ClaimBudget(s.Amount)
	}
}
